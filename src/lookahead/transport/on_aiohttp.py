def hook(aiohttp: object) -> None:
    pass

"""Finds what has changed in a run's folder, and saves its content so that another runner can make it again.

`listing` compares a folder with how it was, and `watch` spares it from looking at every file. `chunks` cuts content
into chunks that are named by their digests, so that a run saves each one once. A little goes into the run's record.
More is joined into packs, which `core.packs` carries to the object store, before the record names them.

All of this runs in the script's process, with the script's rights. `script.files.folder` decides when.
"""

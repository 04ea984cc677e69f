# Projects as they are

## The problem

A model that tried three public programs on a cluster got `ModuleNotFoundError` from each. Only the script's folder was shipped, and only a PEP 723 block installed.
Any fix had to keep today's scripts working, and many of those lie somewhere below a `pyproject.toml` that they have no use for.

## What is shipped

| Option | Verdict |
|---|---|
| Always ship the nearest project | Not built. A small script in a large repository would pass the size limit, and its relative paths and kept files would move. |
| Ship the project, and start in the script's folder | Not built. Replay takes the working folder for the part of the disk that is fresh at each attempt, so writes to the rest would be misjudged. |
| Go by what the script imports and names | Chosen. A script that could not work with its folder alone gets the project. One that could keeps its folder, and gains only the project's libraries. |

This reads the source, so it misses a path that is computed. That fails loudly, as it did before, and `--project` cures it.

## What is installed

The project itself is put on the search path, and not built. A build would be repeated at each edit, fails for repositories that were never meant to be packages or that take their
version from git, and would make the user's code a library to the shadow. A small `dist-info` answers `importlib.metadata.version`. The price is in the limits of docs/runs.md#projects.

Each kind of declaration becomes the lines of one requirements file, so one installer serves projects and PEP 723 blocks. Nothing is installed if the runner's Python
satisfies every line: an operator may have put private packages there, which no index has.

## Public projects

Each ran as a batch of six rows against the simulator, and one of the two runners was killed on the way.

| Project | Command | Result |
|---|---|---|
| simonw/llm, `57caccaf` | The console script `llm` | 6 of 6, unchanged. One run was resumed. |
| TheR1D/shell_gpt, `a082bd5` | `-m sgpt` | 6 of 6, unchanged. One run was resumed. It needs `DEFAULT_TEMPERATURE` set, since it takes its own default of 0.0 for a missing value. |
| kharvd/gpt-cli, `bff5d87` | The console script `gpt`, with a `uv.lock` | 6 of 6, unchanged. Three runs were resumed: see [batches.md](batches.md#a-third-public-project). |
| nazdridoy/ngpt, `ceb8705` | The console script `ngpt`, as the tutorial runs it | 40 of 40, unchanged, twice. In the run that counted them, seven were resumed. |
| openai/openai-agents-python, `9b9b8b47d` | `examples/basic/hello_world.py`, with a `src/` layout | Not shown. Its lock names a version that the package index at hand lacked: the batch stopped after 3 of 12 rows, and said so once. Without the lock it installed and ran as far as its model call, which the simulator answered with 404. |

# Comparing a command's environment

## The problem

Replay compared only the variables that a command's line named, or that the script had set after its first command. A run that
deployed with `TARGET=staging` and was resumed with `TARGET=production` left the deployment out, and reported success.

## The choice

Nobody can see which variables a program reads, so all are compared, also when one is added or removed. What is left is to spare
the resumes whose environment differs for no reason of the user's.

| Difference | Rule | Why not otherwise |
|---|---|---|
| A new terminal, login, container or CI job | A list of the names that those set | A name that is missing from the list costs a park, never a wrong answer. `LOOKAHEAD_IGNORE_VARIABLES` extends it. |
| `PATH` | Compared by the programs that the command's words find, under both values | Editors add folders of their own. Noting the programs at the time would park after `pip install ruff`, whose last word finds a program only later. |
| Another runner | Its own variables count only if the line names them | Any runner may take any run, so the run never had one such environment. Orchestrators give each machine names that no list could hold. |
| A rotated key | Compared by its variable's name, as in calls | |

We considered exempting the variables that the script reads itself, which would have spared our own tests, and rejected it: a
script may check `TARGET` and leave its use to `make`. Twelve tests that steer a server by variables parked, and now name them as ignored.

Each distinct environment is noted once, as digests. A command adds a name of 12 characters.

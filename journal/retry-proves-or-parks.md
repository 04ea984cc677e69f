# A retry proves, or parks

Ten bugs of `retry`, `cancel` and `delete` had three causes. Each got one rule. The options were weighed on paper, and only the last of each was built.

| Cause | Rule | Rejected |
|---|---|---|
| A retry guessed from a route, a prompt, a method or a caller's name that a step was harmless. | Whatever is not marked is a side effect. | Recording the dialect's verdict with each step. That is one more list of names, and old records lack it. |
| A retry was tied to an id and to Python files. | It has the earlier run's seed, and is named by all that it ships. | Taking the next free id on a mismatch. The chain `-retry1`, `-retry2` would no longer say which run follows which. |
| Each command had its own idea of whether a run could still act. | `gateway/actors.py` answers for all, about every script that a run has had. | Handing the earlier run's places on to its retry. Refusing the retry needs no new stored state, and also holds for `--repeat-effects`. |

A refusal needs a way out, since a machine can be gone for good. `cancel --force` is that, as `settle --force` already was.

Items that 86da5a3f stored for unmarked model calls are read as side effects, so an equal request is still replayed.

## What failed

- Letting each of a script's strings ask for the project broke a script that is submitted from its own folder and opens a file there. The working folder now decides that case.
- Dropping the exemption for `logging` changed nothing at first, since the record also files a log's opening as a chore.
- Parking at any new name beside an earlier file stopped four ordinary scripts, as one that skips the items whose output exists. A model that tested the change found that.
  Only a name that differs in its numbers counts now, so a name made of random words is still missed.
- Parking before a retry replaces a whole file that the earlier run left stopped scripts that only rewrite their report, copies or numbered outputs: 8 of 31 tests of retries.
  Nothing in a file tells whether another program acts on each write, so it is still written again.

## What stays

| Case | Why |
|---|---|
| A tool that is not closed runs its body again | Each request, command and file in it is still replayed or parks. |
| A request that holds the time is asked again, or parks | It is another request, and the old answer might be wrong for it. |
| A repeated submit tells a log from data by the paths in the code | A grown log and grown input are the same change, and a run that has not ended has not shown what it reads. Refusing both would break `submit ... \| tee -a log`, which the manual calls safe to repeat. So a file that is reached only by a computed path can still pass for a log. |
| A project's file at a computed path is not shipped without `--project` | Only running the script finds the path. Always shipping the project would change the working folder of scripts that work today. |
| A runner's own variables are not compared for a skipped command | Nothing tells `POD_NAME` from `REGION`, so every move between two pods would park, which `tests/script/test_command_environment.py` forbids. What the script itself makes of one is compared in its calls and output. |
| A live reader sees both tries of a repeated step | Text that has been shown cannot be taken back. Holding it until each step ends would stop streams from showing at all. |

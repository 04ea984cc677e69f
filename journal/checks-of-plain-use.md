# The closing checks of plain use

Are the wrong answers that took only plain use gone, and does a provider's ordinary failure need no operator? **Yes in these checks. One check of speed failed once, and one old script no longer applies.**
Each ran once at `97f7222e`, on 4 to 9 cores of a machine whose load was 60 to 170 on 32. No rerun is counted.

| Check | Result |
|---|---|
| The 23 scripts of open bugs | 23 pass. |
| The same with `--cluster` | 22 pass. `async_replay_slower_than_asking` took 13 s, where it may take 10. |
| The 170 scripts of earlier bugs | 169 pass, and none shows its bug. `old_gateway_denies_kept_files` cannot run. |
| `bench` with 1% of streams cut and 1% of calls failing, under 200 slots | 47 runs, none wrong, parked or resumed. Their 4,427 needed calls took 9% of the quota. |
| The same under 16 slots | 38 runs, none wrong, parked or resumed. Their 3,644 needed calls took 89% of the quota, and guesses filled it. |

Both loads were `--rate 1800 --seconds 100 --runners 2 --baseline estimate`, with the twelve workloads, which retry. The faults were not counted. By their rates, each load had some 40 failed calls and 20 cut streams.
The cores were too busy for their times to say anything, so these checks do not show whether unmarked scripts have lost speed.

## The two that did not pass

The replay's script is a local run with or without `--cluster`. It took 9 s in the other pass, and 6 to 8 s in four earlier ones. So it passes narrowly, and only at its width of 100:
[replay is still slower than asking again](calls-in-a-crowd.md#why-replay-was-left-as-it-is) beyond that.

`old_gateway_denies_kept_files` upgrades one gateway while another of 0.3.0 runs. This release refuses that and says to stop the older one, as the changelog's steps do. The script passes on the last release, `9f26cc19`.

## A rehearsal

An earlier pass of the 170, at a commit shortly before, ran four at a time on four cores, and 20 harnesses broke. Five of the store and of overload timed out for want of cores, and passed with more.
Fourteen of teams failed because `LOOKAHEAD_TEAM_NETWORKS` was set for all, which closes loopback to teams' scripts. Only `usage_misses_cancelled_runs_calls` needs it. The last was the old gateway's.
So in the counted pass, that one script had the variable, those of the store and of overload had nine cores, and all had 0.3.0, Python 3.12.1 and Python 3.13.0 at hand.

# What a node believes of a script or a runner

A model that had written none of the code for teams tried it as a second team. The walls held. The socket that leads through them did not.

| Found | How it was known | The rule now |
|---|---|---|
| A script could send `Flying`, a runner's message, with the number of another run's request. | On a real cluster, the other team's answer was saved in the sender's record, and that team's run hung. | A runner takes only the records of scripts and shadows from a script. |
| A wrong type in a message reached what runs share. | Of 27 odd messages, one made a write to the store fail for ever, and one raised in a quota's turns. | A gateway checks the types in a team's messages. A first version took 40 µs for a request with 14 headers, on an overloaded machine. |
| A runner could give another's boot, which a run's record shows, and be offered that one's scripts. | By reading. | A runner is found by its name too, which its key proves. |
| A joined runner could claim the gateway's machine. | By reading. | The connection's addresses have to agree. |
| A node set any socket option, and read modules and environments' lists through links. | By reading. | It sets only those that clients pass on, and reads only what the script could. |
| Runs were claimed for room on runners that would not take them. | By reading. | Such room counts for its own team alone, whose runs go there first. |
| A team's resume could not see that its last script was dead. | Parks in the corpus. | The gateway says so when it knows. The kernel kills a runner's enclosures with it, even frozen ones. |

The type check was also put on every run for about 130 tests of HTTP clients, lanes and handovers. It refused none of their 3,900 messages.
It checks no values, so a script can still report false times and tokens.

Of the 50 scripts in batches 1 to 3 that use shared or temporary files and whose packages were installed, 45 resumed rightly as a team's, and
5 parked, none of them over an earlier script that might be alive. Lanes work inside the walls: a package's loop of 24 calls took 2.4 s, and 24.1 s under Python.

## Not closed

`os.replace` from `/tmp` into the run's folder fails inside the walls, as on any machine whose `/tmp` is in memory. With `TMPDIR` set to
the folder above the script's, it worked, but a temporary file that the script had left became one of the run's kept files.

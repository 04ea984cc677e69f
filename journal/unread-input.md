# What a child has not read of a pipe

A thread of ours stands between a pipe and the child that reads it, so that replay can check the input and knows how much the child
took. The thread reads ahead. What the child left was given back only when the script waited for it, or started another child after its end. A
script that read on sooner found the pipe empty, even in a run that never crashed.

| Option | Outcome |
|---|---|
| Hand the child the real pipe unless `Popen` made it, and park a resume | Tried. Every pipeline between two `Popen`s then parks on a resume, though it only runs commands in its own folder: four tests of `test_pipes.py` that resume unaided failed. At a child's start nothing tells a pipeline from a script that will read on. |
| Give the rest back from our thread, as the child's output ends | Not built. It would `dup2` onto a number that the script may be closing at that moment, and it does nothing for a child that still runs. |
| **Act when a second reader comes** | Chosen. `os.read`, the reads of the file that was given as `stdin`, and the start of another child all tell us. If the child has ended, the rest is given back and replay does the same. If it still runs, its end of our pipe goes behind the script's descriptor, so both share one real pipe, and a doubt is saved. |

After a settlement, replay takes what the child had read by then, and leaves the rest. Giving that back from the kept end of the
input hung on 589 KB, of which only 128 KB is kept. The count was once wrong too, since a child can answer before a blocking write
returns: the thread now writes without blocking, under a lock.

A read that we do not see still finds the pipe empty, and that is one by C code.

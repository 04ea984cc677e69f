# What a child has not read of a pipe

A thread of ours stands between a pipe and the child that reads it, so that replay can check the input and knows how much the child
took. The thread reads ahead. What the child leaves is given back when the script waits for it, or starts another child after its end. A
script that reads on sooner finds the pipe empty, even in a run that never crashes.

| Option | Outcome |
|---|---|
| Hand the child the real pipe unless `Popen` made it, and park a resume | Tried. Every pipeline between two `Popen`s then parks on a resume, though it only runs commands in its own folder: four tests of `test_pipes.py` that resume unaided failed. At a child's start nothing tells a pipeline from a script that will read on. |
| Give the rest back from our thread, as the child's output ends | Not built. It would `dup2` onto a number that the script may be closing at that moment, and it does nothing for a child that still runs. |
| Put the child's end of our pipe behind the script's descriptor too | Not built, and the most promising. Both would share one real pipe, so a run with no crash would be right. But replay could not tell the script's reads from the child's, so it needs a doubt, and for that a way to see a read that `BufferedReader` makes in C. |

The fault stays among the known issues.

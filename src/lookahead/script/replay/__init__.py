"""Decides, for each thing that the script asks of the world, whether to do it, replay it, repeat it or park the run.

A resume runs the script again from its first line. What the script asked of the world is on record as steps: calls of
tools, HTTP requests, commands and the calls of database drivers. An adapter notices such a call and describes it. It
then takes a `steps.Visit` through the same five stages, whatever the call is:

1. Match. The visit waits until other threads have replayed what came before it, and then takes its own record. The
   steps of a scope's own thread have to come in the recorded order. Those of other threads and tasks are found by name
   and arguments. If the script now asks for something else than it did, the run is parked as diverged.
2. Save the intent. A step with no record gets a number and goes into the trail. A side effect begins only once that is
   saved, so no attempt can have made one that a later attempt knows nothing of.
3. Judge. A recorded step with an outcome is given that outcome. One without was cut short, and may or may not have
   taken effect. It is made again if that is harmless or an operator has allowed it, and otherwise the run is parked.
4. Act. This is the adapter's own work.
5. Save the outcome, and give it to the script in the order in which the threads first got theirs.

Two adapters keep their outcomes elsewhere. A gateway saves those of HTTP requests, and refuses to send one twice.
Files and SQLite are used too often to be steps, so they save batches of notes by position, and come here to learn
whether the record goes on and whether a park has been settled.

Nothing in this package reads, writes or sleeps. Entries go to a journal that it is given, a wait is a generator that
its caller sits out, and the other parts of the runtime hear of each stage through `listeners`. So
`tests/replay/test_schedules.py` can crash it at every point of many schedules with no process at all.

    position     where each thread is, and every form of the question "is this replay?"
    steps        the five stages
    verdicts     the table by which a recorded step is judged
    turns        the match for other threads and tasks
    listeners    what other parts hear of a step, and when
    settlements  what an operator has said about earlier parks
    parks        the ways to park, and their messages
    doubts       notes that a resume from this point could not be trusted
    readings     clocks and other inputs, which are saved by position and are no steps
    history      summaries of the recorded steps, for adapters that restore a connection or a lock
    quiet        the contexts in which nothing is recorded
"""

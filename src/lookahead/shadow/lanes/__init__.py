"""Runs later items of a loop natively, in sandboxed forks, where the interpreter cannot step through that loop.

The script forks at a request. That fork, the *keeper*, forks the *leader* and the *checker*, which both go on
with the script as it is. They never wait for a model: the agent answers their requests at once with stand-ins, which
differ between the two. A request that both make owes nothing to a stand-in, so it starts early. There the leader leaves
a *lane* behind: a fork that waits for the real answer, and goes on to the calls that follow from it.

So it makes no difference how the loop is written, whose code it is, or which Python runs it. `loops` looks at that only
to tell how many items are worth starting at once. `processes` has the forks, `runtime` has their requests and tools,
and `world` has their other side effects. All decisions are made in `agent/lanes`.
"""

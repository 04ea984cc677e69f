"""The runner node: it runs the scripts that gateways give it, each in a fork of a warm interpreter.

`node` holds the connections to the gateways, and makes an `Attempt` for each assignment. The `workshop` unpacks the
script's folder where no project is above it (`folders`), installs its packages (`dependencies`), and picks a `warm`
interpreter that has imported its libraries (`imports`). That interpreter, the `zygote`, forks a `keeper`, which forks
the script and sees to it that nothing outlives the attempt.

The attempt joins the script's descriptors to its agent, and that to its session, which has a `stay` with one gateway
after another. When the script exits, the attempt has its files saved (`harvest`), and only then reports the exit. A
runner decides nothing about where runs go. It reports its machine's room and load (`pressure`), and the gateways
choose. A busy one spreads over more processes (`crew`).
"""

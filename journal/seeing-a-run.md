# A run's cost, answers and prompts

**Problem.** A model that played an operator opened a run with a bad answer, and found no prompt, answer, file or cost.
A run that had waited under a full quota blamed "calls that needed an earlier result", and one that had waited for a rate
was told to raise its slots. The options below were weighed by reading the code. Only the chosen ones were built.

**Tokens.** They could be read from the saved responses whenever a run is shown. That would cover older runs, but a live
run's page would load every result every 3 s, and a guess that was hung up on has no saved result. So the gateway, which
already reads each usage, puts the model and four counts into the call's span. Only the few reads that a local script sends
by itself are read from the record, since no gateway sees them. A test has the usage of each dialect: OpenAI and Gemini
count cached tokens inside the input, and Anthropic and Bedrock beside it.

**Money.** No price is built in, and names must match exactly: two snapshots of one model can differ in price, and a
wrong figure is worse than none. The table is a file of its own, read at each view, because an older node refuses a
`cluster.toml` with a setting that it does not know.

**Prompts.** Storing them with shared prefixes needs new rows in the store, and would put users' prompts into backups.
`verify` already replays a run with no connection, and the replaying script hands over each request as it asks for
the result. So `show --prompts` watches that replay. It costs no storage, and a request that differs from the run's
stops the replay before it is shown. The price is that it needs a finished run and the script's environment, and that the page
can only give the command, since a gateway must not run users' code.

**Answers.** A tool's value may be a pickle. It is shown by the plain values that `pickletools` finds in it, and never loaded.

**Waits.** The timeline could not tell a call that nobody foresaw from one that was foreseen and given no room. A span now says
so, and says for how much of its wait a slot was free, which leaves the rate as the cause. Both are only observed, and decide nothing.
The queue still does not record why a run stayed in it, so the quota is named if the run then found it full.

**Progress.** The estimated end is computed from the store, by the runs that ended in the last ten minutes, so the first
view has one and every gateway gives the same. Runs that were submitted in a loop are counted by script and submitter.

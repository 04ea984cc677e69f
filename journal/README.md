# The journal

Each entry records one decision as it was made, so its figures and file names are those of its day.
[bugs/](bugs) has a note for each bug. `scripts/journal_index.py` writes this page.

## `agent`

- [Call identity](call-identity.md)
- [The first rounds of a loop](first-rounds.md)
- [Guessing values](guessed-values.md)
- [Which guesses to start](guessing.md)
- [Incremental passes](incremental-passes.md)
- [Programs and scripts that the engineers had not read](kept-back-programs.md)
- [Lanes, polls and sleeps](lanes-and-waits.md)
- [Guesses at long odds, and the limits that held back likely ones](long-odds.md)
- [What a pass costs](passes.md)
- [The price of a core](price-of-a-core.md)
- [Sleeps, waits and writes to a URL](sleeps-and-waits.md)
- [The shadow's copies of a script's data](the-shadows-copies.md)

## `bench`

- [The baseline](baseline.md)
- [A blind batch for speed](blind-speed-batch.md)
- [What the fixes of 0.3.0 cost](cost-of-correctness.md)
- [Loads on a cluster, as published at `a2847cd`](load-figures.md)
- [Loads on the light profile](load-runs.md)
- [How runs are measured](measuring.md)
- [Loads on the realistic profile, and four times the load](realistic-loads.md)
- [Figures for the release](release-figures.md)
- [Carrying the load](scale.md)
- [Timings of single scripts, as published at `a2847cd`](speed-figures.md)
- [A shorter manual](the-manual.md)

## `calls`

- [A call as a state machine](a-call-as-a-state-machine.md)
- [A stream is saved once](a-stream-saved-once.md)
- [Busy pages, and side effects beside guesses](busy-pages.md)
- [Charging each call once, for what its server stated](charging-once.md)
- [Guesses at a real provider](congestion.md)
- [What no quota can promise](limits-of-quotas.md)
- [One account of guesses](one-account-of-guesses.md)
- [Looking ahead in program order](program-order.md)
- [Refusals, pauses and the bill](refusals-and-bills.md)
- [A try asks its gateway for a slot](slots-over-a-line.md)
- [Guesses whose answers a provider stores](stored-guesses.md)
- [Who sends a cluster's calls](who-sends-calls.md)

## `chaos`

- [Checking the promises from outside](checking-from-outside.md)
- [Fault campaigns of version 0.1.0](fault-campaigns.md)
- [An independent check](independent-check.md)

## `cli`

- [Trying the product as its users would](operating.md)
- [The start-up of `submit`](submit-start-up.md)
- [What is built without a library, and why](without-a-library.md)

## `client`

- [Batches](batches.md)
- [Comparing a command's environment](command-environment.md)
- [Input that was misread or left behind](input-left-behind.md)
- [Projects as they are](projects.md)
- [A retry proves, or parks](retry-proves-or-parks.md)
- [A run's folder: where it is, and what comes back](run-folders.md)

## `cluster`

- [Rules for bad disks](bad-disks.md)
- [Breaking the sealed store](breaking-the-sealed-store.md)
- [Clusters on a slow machine](clusters-on-a-slow-machine.md)
- [Damaged disks](damaged-disks.md)
- [Failing over in seconds rather than 20](failover.md)
- [A store with 30 million runs](large-stores.md)
- [Archiving the store's log](log-archive.md)
- [Making a node one killable thing, with one secret](node-processes.md)
- [Removing only what we made](removing-only-our-own.md)
- [The start gate](start-gate.md)
- [Absent replicas, connections and a long queue](store-under-load.md)
- [What a restore proves](what-a-restore-proves.md)

## `core`

- [Rotating the secret](data-keys.md)
- [Attempts at the early calls' open bugs](early-calls-still-open.md)
- [Encrypting records whole](encrypted-records.md)
- [Ten everyday scripts, written blind](everyday-scripts.md)
- [A model call waits only for what could have changed its model](harmless-commands.md)
- [Model calls wait for changes to their own server](model-eras.md)
- [Runners that join](runners-that-join.md)
- [What looks like a hole, and why it stays](security-limits.md)
- [Tokens, teams' names and stored keys](tokens.md)

## `dialects`

- [Telling harmless model requests](dialects.md)
- [Only a whole success is kept from an early call](only-whole-successes.md)
- [Early calls and prompt caches](prefix-caching.md)
- [Events that differ only in their words](repeated-events.md)

## `gateway`

- [A full gateway](a-full-gateway.md)
- [What a lost zone and 2,000 lost scripts cost](a-lost-zone.md)
- [The closing checks of plain use](checks-of-plain-use.md)
- [The queue, admission, and scripts that kill runners](fair-queue.md)
- [Moving a live script to another gateway](handover.md)
- [Late writes](late-writes.md)
- [Losing a machine in seconds](lost-machines.md)
- [Overload only queues](overload-only-queues.md)
- [Who owns a run](ownership.md)
- [The target load on many machines](proof-on-many-machines.md)
- [Sessions at runners](sessions-at-runners.md)
- [Sharing a quota between gateways](shares.md)
- [A move that nothing forces must not park a run](tryouts.md)
- [What is known of a program](what-is-known-of-a-program.md)
- [Where the time goes at 9f26cc19](where-the-time-goes.md)

## `local`

- [A command's output when its script is killed](last-output.md)
- [What a child has not read of a pipe](unread-input.md)

## `purity`

- [The real thread adopts local work](adoption.md)
- [Marked work gets the same proof](marked-work.md)
- [Stand-ins are real built-ins](real-built-ins.md)
- [Saving a fork's work for a resume](saved-work.md)
- [Taking local work that has no mark](unmarked-work.md)

## `quota`

- [Blaming guesses only on evidence](blame-on-evidence.md)
- [Who gets the quota](quota.md)
- [Counting rates as providers do](rates.md)
- [Lending seats, and the tail of a batch](seats.md)
- [How long a slot lasts](slots.md)
- [A quota's hard cases](spare-slots.md)
- [Teams' shares and budgets](teams-shares.md)

## `record`

- [A stop is one mark](a-stop-is-one-mark.md)
- [A changed secret variable parks once](changed-secrets.md)
- [What a reader gets of a first try, and a race in a list of items](first-tries.md)
- [One commit for an answer](one-commit-for-an-answer.md)
- [One record, with names](one-record.md)
- [What replay did with a tool's body](replay-by-skipping.md)
- [Retrying without paying again](retry.md)

## `relay`

- [Relays: sending what must outlive a runner](relays.md)

## `report`

- [Recording why each call was late](causes-of-misses.md)
- [Why a call was late](explain.md)
- [Lanes: loops that the interpreter does not enter](lanes.md)
- [The round that a library's loop loses at its start](lost-rounds.md)
- [A run's cost, answers and prompts](seeing-a-run.md)
- [Three witnesses to a late call](three-witnesses.md)

## `runner`

- [What a cluster run's commands change outside its folder](commands-elsewhere.md)
- [Keeping scripts from the cluster's secret](hiding-the-secret.md)
- [Commands are rehearsed when a mark asks for it](rehearsals.md)
- [Many scripts that restart at once](restart-storms.md)
- [What a script costs a runner](runner-costs.md)
- [Keeping teams' scripts apart](scripts-kept-apart.md)
- [Warm interpreters](warm-interpreters.md)
- [What a node believes of a script or a runner](what-a-node-believes.md)

## `script`

- [What became of the admitted faults and the leads](admitted-items.md)
- [Blind batches against resume](blind-resume-batches.md)
- [What a second reader found in the resumes of files](breaking-file-resumes.md)
- [Trying to break the comparison of output](breaking-the-sums.md)
- [A call's cost with hundreds in flight](calls-in-a-crowd.md)
- [Tests that failed by chance](chance-failures.md)
- [Review of the tests that changed after 0.2.0](changed-tests.md)
- [Bugs of clients that stay open](clients-left-open.md)
- [What the fixes since 86da5a3f cost together](cost-since-86da5a3f.md)
- [Databases: doubts in place of a model of each case](database-doubts.md)
- [What a lost database session had](database-sessions.md)
- [Timeouts and deadlines while the cluster stalls](deadlines-in-stalls.md)
- [Details that left the user's pages](details-behind-the-manual.md)
- [Doubts](doubts.md)
- [Recording a driver's calls](driver-calls.md)
- [Starting a call early changes nothing](early-calls-change-nothing.md)
- [Fencing sends that have no record](fence.md)
- [Ending the known wrong answers of files](files-by-rules.md)
- [Verdicts on files, homes that act, and why `script/` is not 26,000 lines](files-verdicts-and-homes.md)
- [Files as a boundary: tell again, and leave out](files.md)
- [Rebuilding a cluster run's folder from checkpoints](folder-checkpoints.md)
- [What a script costs a gateway, by replay](gateway-replay.md)
- [Timers that the runtime's own work used up](lateness-and-library-deadlines.md)
- [Logs are appends like any other](logs-are-appends.md)
- [A lookup waits for a file unless nobody has read it](lookups-and-files.md)
- [Commands, MCP tools and gRPC methods get marks, and an idle child holds nothing back](marks-for-other-tools.md)
- [One engine for every step](one-step-engine.md)
- [The order of threads and tasks](order-of-threads.md)
- [The tests on Python 3.12 and 3.13](other-pythons.md)
- [Changing files only with proof](proof-before-change.md)
- [Repeatable clocks and randomness](repeatable-inputs.md)
- [Replayed output](replayed-output.md)
- [Resuming by running every body again](rerun.md)
- [When a command of an idempotent tool may run again](restarting-commands.md)
- [Attempts at the resume bugs that are still open](resumes-still-open.md)
- [Which streams a runner sends](safe-places.md)
- [Stalls in the tests of local runs](stalls-in-local-tests.md)
- [Statements that a resume makes again](statements-made-again.md)
- [Replaying a subprocess](subprocesses.md)
- [Comparing all that has left the process](sums-of-output.md)
- [Tests and real time](tests-and-real-time.md)
- [Timers and waits for a slot](timers-and-slot-waits.md)
- [The undo log, and output on a resume](undo-log.md)
- [Where it is unknown whether a lookup is stale, it is](unknown-means-stale.md)
- [Keeping `verify` from changing anything](verify-in-the-kernel.md)
- [Watching C code's files and threads on replay](watching-c-code.md)

## `shadow`

- [The CPU of the whole product](cpu.md)
- [Five small rules that gave loops their overlap back](families-of-misses.md)
- [Agent frameworks, with no list of names](frameworks.md)
- [Loops that write](loops-that-write.md)
- [Reach: scripts that the shadow had not seen](reach.md)
- [Restoring what a skipped tool changed](restoring-data.md)
- [What `lookahead run` costs a script that gains nothing](script-overhead.md)
- [Why passes were slow on realistic traffic](sdk-wrappers-in-passes.md)
- [How the shadow steps past what it does not know](shadow.md)
- [Guessing past a slow call](trials.md)
- [What is started early: the request, not the function](unit-of-prefetch.md)
- [The shadow's own errors, brief waits in C, and named pipes](what-the-shadow-cannot-see.md)
- [Whose request it is](whose-request.md)

## `store`

- [No save or deposal waits for a run's lock](lock-queues.md)
- [No shared lock waits for a replica](locks-and-commits.md)
- [Standard output past 64 MiB](long-output.md)
- [A statement and its checks in one round trip](saves-in-one-round-trip.md)
- [How a session saves](saving.md)
- [Sealing finished runs](sealed-runs.md)
- [The store's stalls of a second](store-stalls.md)
- [The store: using PostgreSQL without believing it](store.md)
- [Releases that meet](versions.md)
- [What a long queue costs the primary](what-a-long-queue-costs.md)
- [What a script costs the primary](what-a-script-costs-the-primary.md)

## `transport`

- [False waits, and three costs with nothing to gain](never-slower.md)
- [Making a request equal to plain Python's](plain-http.md)
- [When two requests are the same](request-identity.md)
- [The gateway's sender, and the hooks at the other end](upstream-sender.md)

## `upstream`

- [Giving up on a wait](giving-up.md)
- [Our faults are not the script's](our-faults.md)
- [What a stream of tokens costs a gateway](stream-cost.md)
- [Which connection a request may use](whose-connection.md)

## `web`

- [The HTTP API, and callbacks](http-api.md)
- [The web page, and cleaning up](web-page.md)

## `workspace`

- [Large folders](large-folders.md)

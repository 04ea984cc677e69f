# Agent frameworks, with no list of names

## The problem
At `87f758e`, 12 of 24 loops on common frameworks came within 80% of their best. Twelve more, on nine frameworks that the
code had never seen, had one. There were four causes:

1. A package on the stack was interpreted unless a list named it. Passes then ran out of time, or met what the
   interpreter lacks. Those on the list worked, which is how the list had grown.
2. A snapshot needed the main thread, with one task at most. A request from a child task or a worker got none.
3. The shadow's event loop served one coroutine, threads could not start, and any file write ended the call.
4. A library's state was not put back between passes, nor before the call in progress was redone.

## Running a call that cannot end
| Way | Outcome |
|---|---|
| Suspend the call in a greenlet, and resume it when the answer comes | Each call runs once. But an agent that clears its memory at the start of a run would have it cleared under the call that was suspended. Not built. |
| Fork for each call | Clean, but a fork of these frameworks took about 10 ms before its page faults, and values would have to pickle. Not built. |
| **Unwind it, and run it again from its start when it has a new answer** | Chosen. Calls keep their order, so resets work. A memo for each call spares those with no news. |

In a task, a request with no answer first parks, so that parallel branches reach theirs, and fails only at the standstill.

## State
Libraries are not watched, so they are tested. Each call's first request is compared with the one from an earlier pass.
Another request in a used process means left-over state, and passes get fresh processes. Another in a fresh process means
a history, and the object's calls go in order. Neither request is sent. Only URL and body count, or a cookie would do it.

My first version checked only calls that were run again anyway. A chat object was then never caught, and drew 67 calls for
12. Building one call again after the first has ended brought that to 23. A library that adds the prompt to its history
before it sends is caught in the first pass, by a request that quotes an earlier call's argument: 1 wasted call.

If redoing the call in progress does not come to its request, the next pass goes on without its value. The first version
waited out the CPU budget before that pass, 1.5 s, which was all the slack of a short run.

## Which library code is interpreted
Only a function in the middle of a loop over data, since a native loop stops at its first request. I first took any loop
with two turns left and no way out. That adopted LangGraph's loop over a node's steps, and four drivers fell to 1.0x. On
3.11 it also took the OpenAI client's retry loop, whose `break` compiles to no jump.

## Getting a snapshot
A worker cannot fork it, since the child loses the main thread's frames. So it sends `SIGURG`, and only while the main
thread waits in `threading` or a selector. The suspended task's frames are spliced in. This replaced a hook that held a
lone task's first request until the agent had started. It once deadlocked, on the lock that a pool holds while its
thread starts and that every fork takes.

## What each change gained
Times in seconds on a busy machine, for the driver that showed the need. The first three went in together, so each is shown on
a driver that lacked only that, against `87f758e`.

| Change | Driver | Before | After |
|---|---|---|---|
| Native by default | instructor | 13.6 | 3.3 |
| Snapshots for child tasks; loops that take turns | pydantic-ai `run_sync` | 27.6 | 6.4 |
| Threads that take turns | Strands | 17.7 | 7.1 |
| Files and SQLite in memory | CrewAI | 21.7 | 7.5 |
| Awaiting what is no coroutine | LlamaIndex `FunctionAgent` | 30.0 | 9.9 |
| An audit hook about forks is no guard on sockets | `litellm.acompletion` | 19.7 | 9.3 |
| Putting numpy's generators back | 60 pairs of calls | 122 (plain) | 4.2 |
| Real functions, with annotations and source, for tools made in the loop | smolagents | 18.7 | 5.2 |

## Drivers that the code had not seen
Of the twelve on other frameworks, 9 overlapped fully at the first try. CrewAI needed its lock file, Google's ADK a
connector subclass, and the reused AutoGen team is still missed. Of 16 more, written last on other features, 10 overlapped at
once, 3 after fixes, and 2 do not (litellm's `Router`, `dspy.Evaluate`). One fails under plain Python, on a connection
from a closed event loop.

## What failed
A reused AutoGen team says that it is already running. Failing the request in progress and cancelling its task frees it, but
its manager still waits for the speaker that was cut off, so second steps are not found. Only a normal end cleans that up.

Calls behind an MCP tool cannot start early, since the tool is unmarked and may not run before the script reaches it. The
shadow used to read an empty line from the pipe and send 10 prompts built on it. Now the read is unknown.

## Each driver in 0.2.0

Each driver in `benchmarks/frameworks` loops over 12 inputs against a mock whose calls take 1 s. *Best* is the plain time
with the waiting cut to the longest chain of dependent calls, so it includes the framework's start-up, which takes 1 to 5 s
and limits the speedup. Every run had the output and files of plain Python.

40 of the 44 drivers come within 80% of their best. These are medians of three runs of
`python benchmarks/frameworks/run.py --jobs 15`, on 32 otherwise idle AMD EPYC cores with Python 3.11. Start-up varies by a few
tenths of a second, which is why some pass 100%. With two or three busy processes for each core, 29 came within 80%.
The figures are from 0.2.0, and were not measured again for 0.3.0.

| Framework | Driver | Plain, s | lookahead, s | Of best |
|---|---|---|---|---|
| OpenAI SDK | two chained calls | 25.1 | 3.2 | 97% |
| | async | 25.2 | 3.3 | 97% |
| | Responses with a tool | 25.2 | 3.4 | 97% |
| | `previous_response_id` | 25.1 | 3.3 | 95% |
| | a batch job with streams and sleeps | 14.2 | 2.9 | 112% |
| Anthropic SDK | a tool loop | 26.6 | 5.1 | 86% |
| | its tool runner | 26.9 | 27.2 | 18% |
| google-genai | `generate_content` | 13.5 | 2.3 | 107% |
| | one chat for all inputs | 13.4 | 13.4 | 100% |
| boto3 | Bedrock Converse | 12.4 | 1.6 | 90% |
| LangChain | `create_agent` | 26.9 | 5.2 | 90% |
| | awaited | 27.0 | 5.7 | 87% |
| | with a tool that writes | 26.9 | 5.7 | 87% |
| | with a checkpointer | 27.2 | 5.1 | 99% |
| LangGraph | two nodes | 26.7 | 4.8 | 97% |
| | ReAct | 26.5 | 4.9 | 94% |
| | streamed | 27.0 | 5.1 | 95% |
| | nodes side by side | 26.5 | 5.9 | 77% |
| OpenAI Agents SDK | `run` | 25.9 | 4.2 | 93% |
| | `run_sync` | 25.8 | 4.2 | 93% |
| pydantic-ai | `run_sync` | 26.7 | 5.0 | 93% |
| | two agents, awaited | 39.0 | 6.3 | 94% |
| LlamaIndex | a query engine | 28.8 | 7.2 | 92% |
| | `FunctionAgent` | 27.7 | 5.9 | 97% |
| DSPy | `Predict` | 13.2 | 2.2 | 93% |
| | `ChainOfThought` | 13.1 | 2.3 | 92% |
| | a module of two steps | 25.2 | 3.1 | 102% |
| instructor | a response model | 13.4 | 2.6 | 92% |
| litellm | OpenAI | 16.7 | 5.9 | 99% |
| | Anthropic | 17.5 | 6.5 | 100% |
| | `acompletion` | 16.9 | 5.9 | 99% |
| smolagents | `ToolCallingAgent` | 25.6 | 3.8 | 92% |
| | `CodeAgent` | 25.6 | 3.9 | 89% |
| AutoGen | an agent for each input | 25.5 | 3.8 | 92% |
| | one team, reset | 25.6 | 14.9 | 24% |
| Haystack | a pipeline | 13.6 | 2.9 | 89% |
| | `Agent` | 25.7 | 4.1 | 92% |
| CrewAI | `kickoff` | 15.8 | 5.0 | 96% |
| Agno | `Agent` | 25.6 | 3.8 | 91% |
| Strands | an agent for each input | 26.7 | 4.2 | 111% |
| Microsoft Agent Framework | `Agent` | 25.3 | 3.5 | 93% |
| Semantic Kernel | `ChatCompletionAgent` | 15.2 | 4.2 | 100% |
| Google ADK | a runner | 14.7 | 3.6 | 103% |
| MCP | a tool on a stdio server (one run, on a busy machine) | 28.2 | 18.4 | 34% |

CI runs 18 of the drivers, and checks without timing that each step of all inputs overlaps and that no call is wasted.

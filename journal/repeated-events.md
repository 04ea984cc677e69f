# Events that differ only in their words

## The problem
A gateway parsed each of a script's 10,500 events, to find usage, endings and errors. That was 28% of its profile. Nearly all say nothing but a word.

## The options
| Option | µs an event | Verdict |
|---|---|---|
| Parse each | 17.1 | |
| Blank out the words of each line, and skip it if it then equals the last | 5, beside 27 for parsing on that machine | A trial patch. It needed exceptions for lines with `error` or `fail`. |
| **Blank them out in a whole part at once, and count them in the same pass** | **2.7** | Chosen. A part of repeats takes no loop in Python over its lines. |
| Parse only lines that name a field of interest | Not built | Each new field would have to be listed twice, and a forgotten one would hide a failure. |
| Compile a pattern for each shape | About 1, by estimate | Saves 0.02 s a script, and a server whose events vary could make it compile for each. |

The first and third rows are for 387 recorded streams, with 127,765 events, in parts of 6 KB. The verdicts and counts were equal on all.

## Why it is sound
Reading an event twice in a row changes nothing, and no reader looks at a string in the blanked fields. Inside a JSON string a quote is escaped, so words cannot pose as a field.
Only the last event's shape is kept, since a status goes by the latest. A field that varies and is not listed costs time, and never a verdict. The list has the padding that
OpenAI and Bedrock add, the numbering of Responses, and Ollama's times. Gemini states usage in every event, so its events are still parsed, but they are few.

`tests/dialects/test_repeats.py` compares the two ways after every part, on seeded streams of eight dialects with hostile words, damaged events and random cuts.

# Replayed output

A step that was cut short may have printed text that its second try does not print. Three things were wanted: nothing that was shown
is taken back, a settled run can finish, and any other difference on replay still parks.

- **Cutting the output back** was the old way. It broke followers, and covered only marked streams.
- **Letting everything after replay's end differ** needs no word from the script, but hides real differences in buffered output.
- **Loose ranges** were taken. The script says `Anew`, and the runner saves the range from its place to the end of the saved output.
  Saving the point of the first difference instead fails if the new text is still buffered at the next crash. A property test checks
  that each later replay finds the same way through nested ranges.

Parking on any difference in standard error was rejected: progress bars, process ids and warnings of failed exports differ in
ordinary runs. Its lines are matched as a multiset until the script says `CaughtUp`. A script with threads never says so. There, a new line
is dropped if it equals a saved one that replay did not write.

The price is that a line with a process id shows again at each resume. Comparing lines without their digits was not taken: it
would drop "skipped row 5" for a saved "skipped row 3". The fault campaign's checker reports a settled stream's first lines as wrong
output. They had been shown, so the choice is between that and taking them back.

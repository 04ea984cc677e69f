"""The record of what a script did and was told, in the form in which it is stored.

`trail` has the entries and their stored tags, and `values` turns outcomes into bytes. `script.journal` puts entries in
a local `spool`, or sends them to the gateway. A resume reads them all into a `past.Past`, which does no I/O: it
arranges the steps by the call that they lie in, applies settlements, and forgets what a crash has made void. `facts`
names what a run notes about itself, and `older` says how the formats of earlier releases differ. `arguments` and
`private` keep credentials out of all this.
"""

# One source for the config of a host that cannot be asked

## The problem
A server without a list of callers is open, so a lost list is a hole. `backup`, `restore`, `rescue` and `fleet replace` each chose a missing host's config in their own way, and each could lose a list.

## The choice
`Traces::into_config` decides for all four.

| what is left | the config |
| --- | --- |
| the one that the host last loaded, from its guardians | that one |
| its own file too | the file, with only the rights that both give, since either may be the older |
| copies in the operator's directory | they add the lists that would otherwise be missing |
| no word from the guardians and no file of its own | a copy, or what the others share, with `access.calls_are_unknown` |

The last row does without that key only if the log is gone too, and either a copy is left or no host has an `[access]`. In the second case every client is root or the daemon's user, who are trusted with the cluster anyway. Nor does a fleet get the key whose protocol is from before there were lists. A cut does not record its protocol, so one that lacks a config gets it whenever another host has an `[access]`.

## Options
- **Store the time of fetching in each copy.** It compares the operator's clock with the host's, and a fetch reads the file, which may never have been loaded.
- **Refuse whenever two sources differ.** That suits `replace`, but a nightly backup would fail for as long as a host is down.
- **Close every server that has no list, always.** It ends the whole kind of bug, and breaks every fleet that has none.
- **An empty list for each server in the log, in place of the new key.** It would miss stateless servers, and look like the operator's own choice. A daemon of 0.4.0 refuses the unknown key, which also fails closed.

A list that was deleted on purpose comes back if the operator's copy still has it. The command names it. That is the price of never dropping one.

## Between a service's hosts
A copy of a named service has the digest of the list that it was last served with. The digest covers the entries as they are written, and not the members of groups, which differ between machines for good reasons.
Carrying the list itself in the copy was weighed. Then a host would enforce something that its own config does not say, and a reload on a standby would mean nothing.

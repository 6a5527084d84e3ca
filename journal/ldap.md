# LDAP

## The problem

A company wants one password for each person, and wants someone who leaves to be locked out everywhere at once. PostgreSQL chooses LDAP by a line of `pg_hba.conf`, and Ledgerline has no such file.

## Choices

| Question | Chosen | Instead of |
| --- | --- | --- |
| Where the settings are | `member.toml`, which already holds each host's secrets | The catalog, where the search account's password would reach the archive and a second site, and where a superuser's mistake could lock everyone out |
| Who uses it | The members of one role | A list of names in a file, which needs a restart for each newcomer; or trying LDAP after SCRAM fails, which the protocol does not allow |
| A member's own password | Ignored | A fallback, by which she could set one and outlast her removal from the directory |
| The client | `ldap3`, on the rustls that is already linked | libldap, which would be the program's first shared library of that kind and blocks its thread |

The server must ask an LDAP user for her password itself, and anyone else for a SCRAM proof. If unknown names all got one of the two, the other would prove that a role exists.
So each unknown name gets one or the other, by a keyed hash. For a name that is no role's the directory is asked about a decoy, so that the refusal takes as long. Asking about the name itself would let anyone guess at, and lock out, all of its accounts from here.

The tests start a real `slapd` on loopback. It is unpacked and not installed, since installing starts a service.

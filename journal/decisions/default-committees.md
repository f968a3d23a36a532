# Default committees

## Problem

The default was 3-of-5, where one dishonest operator can certify a double spend. The safe threshold is the smallest k with
k >= 0.6 n and 2k - n >= 3. That fixes k for a given n, but a topology file may state any subset of `operators`,
`committee_size`, `threshold` and `committees`, and released files relied on the defaults 5, 5, 3 and
`operators / committee_size`.

## Choosing n

| Option | `{"operators": 60}` | `{"operators": 8}` | Result |
|---|---|---|---|
| Always 7 | 9 x 5-of-7 | 2 x 5-of-7, six members shared | Three colluders in sixty defraud every shop |
| As wide as possible, divided evenly above 31 | 2 x 18-of-30 | 6-of-8 | Chosen |

The count of committees is now rounded up. Rounded down, `{"operators": 9, "committee_size": 5}` ran four operators that
never voted, and said nothing. A stated `committees` may still leave operators out, which is useful for later registrations,
so the commands name them.

## A threshold without a size

The first idea was to keep n = `operators`. That turns the released `{"operators": 7, "threshold": 4}` from 4-of-5 into 4-of-7,
and silently lowers 2k - n from 3 to 1. It also makes `{"threshold": 3}` invalid. The size is therefore the widest for which the
stated threshold is safe, and at least 5. Thresholds 3 and 4 keep their released meaning. `{"threshold": 5}` changes from
5-of-5 to 5-of-7.

## Existing clusters

`cluster.json` stores every key, so its committees never change. But `cluster up --topology FILE` compared the file's values,
defaults included, with the stored ones, and would have refused the file that created the cluster. A committee key that the
file omits now matches any stored value.

The genesis bond is a ledger setting with a default, not a topology key, and the generator writes nothing for it. The released
command rejects unknown keys in `cluster.json` and `node.json`, and can this way still read a newly generated directory.

## Changing the policy

The floor never falls, so one mistyped number could stop all funding until a wider committee exists. `policy` refuses a change that
leaves no active committee unless it is forced. `bond post` is the one command here whose repetition moves money twice, so
after a timeout it prints the nonce with which a repetition is the same operation.

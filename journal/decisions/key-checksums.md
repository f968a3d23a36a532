# Key checksums

## Problem

`wallet send` with one wrong digit sent the money to a key that nobody holds.

## Options

| Option | Wrong digits that pass | Cost |
|---|---|---|
| Check that the point is on the curve | About 1 in 2 | None |
| Also check that its order is prime | About 1 in 16 | About one verification, so only where a key is entered |
| A suffix, or Bech32m | None | Every parser of 64 hexadecimal digits breaks, including the released commands |
| Generate only keys whose hash starts with zeros | Adjustable | Thousands of attempts for each key, and existing keys have no checksum |
| A checksum in the case of the letters | 0 of the 1,344 for the test key; about 1 in 10^7 with the point check, by calculation | A comparison of strings must ignore case. Chosen |

A checksum that may be omitted protects nobody who omits it. `wallet send`, the one command that loses money to a wrong key,
therefore refuses a key without one. A key that holds funds is exempt: a mistyped key has none, and the keys that people have
already exchanged keep working. A wrong merchant key only leads to a refused payment, so there the checksum is optional.

Released scripts compare `public_key` and pass it to `wallet send`, so it must be in lower case and still be checked. `wallet create` therefore
generates keys until the sum of the digits, weighted by position, is a multiple of 1,021. That detects every wrong digit and every transposition.
A mistyped key of any other origin passes this and the point check about once in 16,000 times, by calculation.

The wire decoders do not check the point. That would add about one verification to each payment, and make logged commands undecodable.

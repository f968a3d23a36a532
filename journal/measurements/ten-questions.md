# Ten questions for the manual

A model that had not seen the project answered ten questions from `README.md` and `docs/` alone, at e033c620. Another model, which knew the code, wrote the questions and graded the answers.
**All ten were right.** The answers were not executed. Six came from one section, and four needed several pages or arithmetic.

| Question | What was hard | Change |
|---|---|---|
| What must an HTTP gate do after a timeout, and when does the money return? | The section gave no time, and "half a second" read like that of the refund | It gives both times |
| How long is a payment ID idempotent, and may it be reused after a refusal? | The index leads to the gateways' internals | None |
| Which refusals may be retried? | Only an example showed `error.retryable` | A sentence states the rule |
| What repairs a guarantor's lost disk, and what shows that it is done? | The test needed an epoch from before the loss | Readiness is the second test |
| Which stage and operator make taps slow? | Nothing | |
| In which order is a network upgraded? | The rule for the next gateway is in the section on one node | None |
| How much heap do 20 million locks need? | No example, and two different 75% limits | A worked example |
| How is part of a hold captured, and what if nobody captures it? | Nothing | |
| How is a webhook verified, and why does a private address get none? | Nothing | |
| How many of 36-of-60 must collude, and how many may be down? | Exact numbers stood under a note about old measurements | The note names the measured rows |

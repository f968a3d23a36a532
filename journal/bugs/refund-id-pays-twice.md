# One refund ID paid twice

An independent tester (a model) refunded with the SDK's number 1042, and repeated it over HTTP as `"1042"`, which lookups showed. Both paid.

HTTP hashed the text to the operation's nonce, and the SDKs used the number itself.

A decimal text now is its number. Stored HTTP refunds have the hash, so under rules version 4 the ledger finds and stores a refund under both nonces.
A gateway sends the number only to a partition with those rules. Having the gateway look for the other nonce first was rejected: two concurrent
requests would both pay, and so would a retry at a gateway that is not upgraded.

A later tester (a model) found that TypeScript's IDs from 2^63 on still paid twice, because only the signed text was an alias. The unsigned text is one too (`FinalRefusalTest`).
Lookups showed such an ID as negative, and now show the `u64` of the protocol (`MerchantNotesTest`). A negative `long` of Java has the same bytes, so it is shown unsigned too.

It costs one or two more index entries for each refund, and one ledger query for a numeric ID over HTTP. `refundIdPaysOnceThroughTheSdkAndHttp` shows it.

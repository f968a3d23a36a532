openapi: 3.1.0
info:
  title: signonce gateway API
  version: "1"
  description: |
    Takes payments for a merchant, and reports their settlement. Amounts are integers in minor units.
    A request's amount is below 2^53. A larger number in a response is a decimal string, so that no parser rounds it.
    Any gateway of the acquirer serves any request, and every request is safe to repeat; observe `Retry-After`.
    integration-guide.md, back-office.md, webhooks.md and acquirer-api.md explain the flow and list the limits.
servers:
  - url: https://{host}:{port}
    variables:
      host: {default: 127.0.0.1}
      port: {default: "443", description: The gateway's `http_port`.}
security:
  - apiKey: []
paths:
  /v1/payments:
    post:
      operationId: submitPayment
      summary: Submit a payment
      description: Release the goods only after a 200. Reverse every payment that did not get one in time.
      parameters:
        - $ref: "#/components/parameters/AdmitPercent"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Submission"}
      responses:
        "200":
          description: Accepted. The certificate is durable and will be settled.
          headers:
            Request-Id: {$ref: "#/components/headers/RequestId"}
            Server-Timing: {$ref: "#/components/headers/ServerTiming"}
            Signonce-Admit-Percent: {$ref: "#/components/headers/AdmitPercent"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Payment"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listPayments
      summary: List the payments that credited the merchant or became claims, newest batch first
      description: A terminal's key lists only that terminal's payments. A page may be short or empty; the list ends when `next_cursor` is absent.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 25}}
        - {name: terminal_id, in: query, description: Only the payments of this terminal., schema: {type: integer, format: int64, minimum: 0}}
        - {name: cursor, in: query, description: The `next_cursor` of the previous page., schema: {type: string}}
        - {name: from, in: query, description: "The first day, or an RFC 3339 time.", schema: {type: string}}
        - {name: to, in: query, description: "The last day, or the first RFC 3339 time to exclude.", schema: {type: string}}
        - {name: time_zone, in: query, description: "Of the days, such as Europe/Berlin.", schema: {type: string, default: UTC}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [payments]
                additionalProperties: false
                properties:
                  payments: {type: array, items: {$ref: "#/components/schemas/Payment"}}
                  next_cursor: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/payment-batches:
    post:
      operationId: submitPaymentBatch
      summary: Submit up to 256 independent payments
      description: The response waits for the slowest payment. An item fails alone, so a 200 accepts only the results with a `payment`.
      parameters:
        - $ref: "#/components/parameters/AdmitPercent"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [payments]
              additionalProperties: false
              properties:
                payments: {type: array, minItems: 1, maxItems: 256, items: {$ref: "#/components/schemas/Submission"}}
      responses:
        "200":
          description: One result per payment, in the order of the request.
          headers:
            Request-Id: {$ref: "#/components/headers/RequestId"}
            Server-Timing: {$ref: "#/components/headers/ServerTiming"}
            Signonce-Admit-Percent: {$ref: "#/components/headers/AdmitPercent"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BatchResults"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments/{id}:
    get:
      operationId: getPayment
      summary: Look up a payment's state on the ledger
      description: An accepted payment is `payment_not_found` until its certificate has reached the ledger.
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: The payment.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Payment"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments/{id}/refunds:
    post:
      operationId: refundPayment
      summary: Pay part or all of a payment back
      description: |
        Needs the merchant's key. Requests with equal `id` and `refund_id` take effect once, and must have equal `amount`.
        After the reversal window, a refund that the available balance does not cover fails with `insufficient_funds`.
        It stays refused; after adding funds, use a new `refund_id`.
      parameters:
        - $ref: "#/components/parameters/Id"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [refund_id, amount]
              additionalProperties: false
              properties:
                refund_id: {type: string, minLength: 1, maxLength: 255}
                amount: {$ref: "#/components/schemas/Amount"}
      responses:
        "200":
          description: The ledger has recorded the refund.
          content:
            application/json:
              schema:
                type: object
                required: [refund_id, spend_id, amount, status, refunded_amount, owed_amount]
                additionalProperties: false
                properties:
                  refund_id: {type: string}
                  spend_id: {$ref: "#/components/schemas/Hex"}
                  amount: {$ref: "#/components/schemas/Amount"}
                  status:
                    type: string
                    enum: [refunded, refund_owed]
                    description: "`refunded` means that the shopper is certain to get the money. `refund_owed` means that the payment has an `owed_amount`, or that servers which are not yet upgraded cannot tell."
                  refunded_amount: {$ref: "#/components/schemas/RefundedAmount"}
                  owed_amount: {$ref: "#/components/schemas/OwedAmount"}
        default: {$ref: "#/components/responses/Error"}
  /v1/holds:
    post:
      operationId: submitHold
      summary: Submit a payment as a hold
      description: |
        Like `POST /v1/payments`, with a `payment_id` that names a hold: the terminal's number, a hyphen, `401d401d40`, the duration in seconds
        as 6 hexadecimal digits, and 16 random ones. `amount` is the most that can be captured. Keep the `id` of the answer. See holds.md.
      parameters:
        - $ref: "#/components/parameters/AdmitPercent"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Submission"}
      responses:
        "200":
          description: Accepted. Nothing is charged until the capture.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Payment"}
        default: {$ref: "#/components/responses/Error"}
  /v1/hold-batches:
    post:
      operationId: submitHoldBatch
      summary: Submit up to 256 independent holds
      parameters:
        - $ref: "#/components/parameters/AdmitPercent"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [payments]
              additionalProperties: false
              properties:
                payments: {type: array, minItems: 1, maxItems: 256, items: {$ref: "#/components/schemas/Submission"}}
      responses:
        "200":
          description: One result per hold, in the order of the request.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BatchResults"}
        default: {$ref: "#/components/responses/Error"}
  /v1/holds/{id}/increments:
    post:
      operationId: incrementHold
      summary: Add to a hold with a second tap of the same wallet
      description: The tap has a new `payment_id` that names a hold. List the `id` of the answer in the `increments` of the capture or cancellation.
      parameters:
        - $ref: "#/components/parameters/HoldId"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Submission"}
      responses:
        "200":
          description: Accepted.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Payment"}
        default: {$ref: "#/components/responses/Error"}
  /v1/holds/{id}/capture:
    post:
      operationId: captureHold
      summary: Take part or all of a hold, and return the rest
      description: |
        Takes the key of the merchant or of any of its terminals. A hold is captured once: a request with the same `capture_id` and `amount` succeeds
        again, and any other fails. Repeat it after a retryable error, such as `not_settled`.
      parameters:
        - $ref: "#/components/parameters/HoldId"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [capture_id, amount]
              additionalProperties: false
              properties:
                capture_id: {$ref: "#/components/schemas/CaptureId"}
                amount: {$ref: "#/components/schemas/CaptureAmount"}
                increments: {$ref: "#/components/schemas/Increments"}
      responses:
        "200":
          description: The ledger has closed the hold.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Capture"}
        default: {$ref: "#/components/responses/Error"}
  /v1/holds/{id}/cancel:
    post:
      operationId: cancelHold
      summary: Return all of a hold
      description: Takes the key of the merchant or of any of its terminals. It also succeeds for a hold that is canceled, reversed or expired.
      parameters:
        - $ref: "#/components/parameters/HoldId"
      requestBody:
        required: false
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                increments: {$ref: "#/components/schemas/Increments"}
      responses:
        "200":
          description: The shopper has the whole amount back.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Capture"}
        default: {$ref: "#/components/responses/Error"}
  /v1/capture-batches:
    post:
      operationId: captureHoldBatch
      summary: Capture or cancel up to 256 independent holds
      description: An item fails alone, so a 200 finishes only the results with a `capture`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [captures]
              additionalProperties: false
              properties:
                captures:
                  type: array
                  minItems: 1
                  maxItems: 256
                  items:
                    type: object
                    required: [id, capture_id, amount]
                    additionalProperties: false
                    properties:
                      id: {type: string, description: The `id` with which the hold was accepted.}
                      capture_id: {$ref: "#/components/schemas/CaptureId"}
                      amount: {$ref: "#/components/schemas/CaptureAmount"}
                      increments: {$ref: "#/components/schemas/Increments"}
      responses:
        "200":
          description: One result per capture, in the order of the request.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                additionalProperties: false
                properties:
                  results:
                    type: array
                    items:
                      oneOf:
                        - type: object
                          required: [capture]
                          additionalProperties: false
                          properties:
                            capture: {$ref: "#/components/schemas/Capture"}
                        - $ref: "#/components/schemas/Error"
        default: {$ref: "#/components/responses/Error"}
  /v1/reversals:
    post:
      operationId: reversePayment
      summary: Cancel the payment of one tap, whether or not it was accepted
      description: |
        A payment that was signed for another tap fails with `wrong_payment_id`. A request without `payment_id` fails with
        `payment_id_required`, which is retryable. Neither reverses anything.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Reversal"}
      responses:
        "200":
          description: The reversal is final, and no gateway accepts a later submission. The status is `voided` or `refund_due`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Payment"}
        default: {$ref: "#/components/responses/Error"}
  /v1/reversal-batches:
    post:
      operationId: reversePaymentBatch
      summary: Cancel the payments of up to 256 taps
      description: |
        For a terminal that never submits these payments again. Each item is treated as by `reversePayment`, except that its
        result does not wait until the reversal is final.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [reversals]
              additionalProperties: false
              properties:
                reversals: {type: array, minItems: 1, maxItems: 256, items: {$ref: "#/components/schemas/Reversal"}}
      responses:
        "200":
          description: One result per reversal, in the order of the request.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BatchResults"}
        default: {$ref: "#/components/responses/Error"}
  /v1/settlement:
    get:
      operationId: getSettlementStatus
      summary: Read the merchant's account and the ledger's progress
      description: Needs the merchant's key. On a private network, an account of another acquirer or of none gets `reversal_key_unregistered`.
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema:
                type: object
                required: [merchant, balance, available_balance, reserved_balance, refund_debt, claims, reversal_key_registered,
                           sealed_height, confirmed_height, confirmed_time, batch_interval_millis]
                additionalProperties: false
                properties:
                  merchant: {$ref: "#/components/schemas/Hex"}
                  balance: {$ref: "#/components/schemas/Sum", description: Includes unconfirmed batches.}
                  available_balance: {$ref: "#/components/schemas/Sum", description: The part of `balance` that the merchant can move.}
                  reserved_balance: {$ref: "#/components/schemas/Sum", description: The part of `balance` that funds reversals and refunds.}
                  next_release_time: {type: string, format: date-time, description: When a part of `reserved_balance` next becomes available. Absent while that waits for the replacement of a revoked reversal key.}
                  refund_debt: {$ref: "#/components/schemas/Sum", description: What the merchant owes to shoppers and has not funded.}
                  claims:
                    type: object
                    description: The sums over all payments to the merchant that became claims.
                    required: [claim_count, claimed_amount, bond_paid_amount, outstanding_amount]
                    additionalProperties: false
                    properties:
                      claim_count: {type: integer, format: int64}
                      claimed_amount: {$ref: "#/components/schemas/Sum", description: What the shoppers' locks did not pay.}
                      bond_paid_amount: {$ref: "#/components/schemas/Sum", description: What bonds have paid of that.}
                      outstanding_amount: {$ref: "#/components/schemas/Sum", description: What is neither paid nor canceled by a reversal.}
                  reversal_key_registered: {type: boolean, description: Whether the account's reversal key is this acquirer's.}
                  sealed_height: {type: integer, format: int64}
                  confirmed_height: {type: integer, format: int64}
                  confirmed_time: {type: string, format: date-time, description: The ledger time of that batch.}
                  batch_interval_millis: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/settlement/report:
    get:
      operationId: getSettlementReport
      summary: Download every credit and debit in a range of confirmed batches
      description: Needs the merchant's key. Each bound is a date or an inclusive height. A complete report ends with `opening_balance`.
      parameters:
        - {name: from, in: query, description: "The first day, or an RFC 3339 time.", schema: {type: string}}
        - {name: to, in: query, description: "The last day, or the first RFC 3339 time to exclude.", schema: {type: string}}
        - {name: time_zone, in: query, description: "Of the days, such as Europe/Berlin.", schema: {type: string, default: UTC}}
        - {name: from_height, in: query, schema: {type: integer, format: int64, minimum: 1, default: 1}}
        - name: to_height
          in: query
          description: The default is the newest confirmed batch.
          schema: {type: integer, format: int64, minimum: 1}
      responses:
        "200":
          description: The columns are type, height, ledger_time, amount, balance, reference, payment_id, id, order_reference, cause, refund_id, tip_amount, recipient and payout_id.
          content:
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: listEvents
      summary: Read the merchant's payment events, oldest first
      description: Needs the merchant's key. Repeat the request with `next_cursor`, at once while `has_more` is true. A cursor never expires.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: type, in: query, schema: {$ref: "#/components/schemas/EventType"}}
        - {name: cursor, in: query, description: The `next_cursor` of the previous page., schema: {type: string}}
        - {name: from, in: query, description: "The first day, or an RFC 3339 time.", schema: {type: string}}
        - {name: to, in: query, description: "The last day, or the first RFC 3339 time to exclude.", schema: {type: string}}
        - {name: time_zone, in: query, description: "Of the days, such as Europe/Berlin.", schema: {type: string, default: UTC}}
      responses:
        "200":
          description: One page, which may be short or empty.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/EventPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/order-references:
    post:
      operationId: addOrderReference
      summary: Store the order reference of a tap, before or after it
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/OrderReference"}
      responses:
        "200":
          description: The ledger has stored it. It cannot be changed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/OrderReference"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tips:
    post:
      operationId: addTip
      summary: Record which part of a tap's amount is a tip, before or after the tap
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Tip"}
      responses:
        "200":
          description: The ledger has stored it. It cannot be changed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tip"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payouts:
    post:
      operationId: submitPayout
      summary: Pay up to 1,000 accounts or wallets from the available balance
      description: Needs the merchant's key, and a signature of each transfer by its account key. A `payout_id` pays once.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [payout_id, transfers]
              additionalProperties: false
              properties:
                payout_id: {$ref: "#/components/schemas/Text"}
                transfers:
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items:
                    type: object
                    required: [recipient, amount, signature]
                    additionalProperties: false
                    properties:
                      recipient: {type: string, pattern: "^[0-9a-fA-F]{64}$"}
                      amount: {$ref: "#/components/schemas/Amount"}
                      signature: {$ref: "#/components/schemas/Hex"}
      responses:
        "200":
          description: The ledger has decided each transfer.
          content:
            application/json:
              schema:
                type: object
                required: [payout_id, status, paid_amount, repeated, transfers]
                additionalProperties: false
                properties:
                  payout_id: {$ref: "#/components/schemas/Text"}
                  status: {type: string, enum: [paid, incomplete]}
                  paid_amount: {$ref: "#/components/schemas/Sum"}
                  repeated: {type: boolean, description: Whether an earlier request had started this payout.}
                  transfers:
                    type: array
                    items:
                      type: object
                      required: [recipient, amount, status, reference, height]
                      additionalProperties: false
                      properties:
                        recipient: {$ref: "#/components/schemas/Hex"}
                        amount: {$ref: "#/components/schemas/Amount"}
                        status:
                          type: string
                          enum: [paid, insufficient_funds, unauthorized]
                          description: "`unauthorized` means that the merchant is frozen or recovered."
                        reference: {$ref: "#/components/schemas/Hex", description: That of its row in the report.}
                        height: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Error"}
  /v1/redemptions:
    post:
      operationId: submitRedemption
      summary: Redeem available balance to a bank reference
      description: >-
        Needs the merchant's key, and the signature of the ledger operation `Redeem` by its account key. A `reference` redeems once.
        After `insufficient_funds` this body stays refused, and the reference stays free for a body with another `nonce`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [reference, amount, nonce, signature]
              additionalProperties: false
              properties:
                reference: {$ref: "#/components/schemas/BankReference"}
                amount: {$ref: "#/components/schemas/Amount"}
                nonce: {type: string, pattern: "^[0-9a-fA-F]{16}$", description: "The operation's nonce: 8 random bytes."}
                signature: {$ref: "#/components/schemas/Hex"}
      responses:
        "200":
          description: The money is redeemed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Redemption"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getRedemption
      summary: Look up a redemption
      description: Needs the merchant's key. An unused reference gets `reference_not_found`.
      parameters:
        - {name: reference, in: query, required: true, schema: {$ref: "#/components/schemas/BankReference"}}
      responses:
        "200":
          description: The merchant's redemption with this reference.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Redemption"}
        default: {$ref: "#/components/responses/Error"}
  /v1/offline-policy:
    get:
      operationId: getOfflinePolicy
      summary: Read what a terminal must know before it defers taps
      description: >-
        Call it every few seconds while online, and repeat at once while `has_more`. Keep the denied owners of all answers.
        `docs/offline.md` has the checks that the terminal must then make by itself.
      parameters:
        - {name: cursor, in: query, description: "The last `next_cursor`. Another gateway, or a restarted one, lists all owners again.", schema: {type: string}}
      responses:
        "200":
          description: The policy, with up to 1,024 entries of the acquirer's deny list.
          content:
            application/json:
              schema:
                type: object
                required: [time_bound_millis, committee_ids, denied_owners, next_cursor, has_more]
                additionalProperties: false
                properties:
                  time_bound_millis: {type: integer, description: An upper bound on ledger time. Add 1.06 times the time since the request was sent.}
                  committee_ids: {type: array, items: {type: integer}, description: The committees whose payments the acquirer accepts.}
                  denied_owners:
                    type: array
                    items:
                      type: object
                      required: [owner, end_millis]
                      additionalProperties: false
                      properties:
                        owner: {type: string, pattern: "^[0-9a-f]{64}$"}
                        end_millis: {type: integer, description: The ledger time at which the denial lapses.}
                  next_cursor: {type: string}
                  has_more: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/deferred-batches:
    post:
      operationId: collectDeferredTaps
      summary: Collect up to 128 taps that a terminal has deferred
      description: >-
        The gateway submits them with the capacity that online taps leave, so allow 10 s for the answer, and keep one request in flight.
        Repeat a tap until it is `collected` or `lost`. It is paid once however often it is sent. Reverse it only after `pending`
        with the code `hold_expired`, which means that its consent has ended and its votes are split.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [payments]
              additionalProperties: false
              properties:
                payments:
                  type: array
                  minItems: 1
                  maxItems: 128
                  items:
                    type: object
                    required: [payment, payment_id]
                    additionalProperties: false
                    properties:
                      payment: {type: string, description: "The wallet's `OfflinePayment` in hexadecimal, which starts with `05`."}
                      payment_id: {$ref: "#/components/schemas/PaymentId"}
      responses:
        "200":
          description: One result per payment, in the order of the request. A malformed item has an `error`, and fails alone.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                additionalProperties: false
                properties:
                  results:
                    type: array
                    items:
                      oneOf:
                        - {$ref: "#/components/schemas/Error"}
                        - type: object
                          required: [tap]
                          additionalProperties: false
                          properties:
                            tap: {$ref: "#/components/schemas/DeferredTap"}
        default: {$ref: "#/components/responses/Error"}
  /v1/double-spends:
    get:
      operationId: listDoubleSpends
      summary: List the merchant's deferred taps whose owners have signed the coins twice
      description: Needs the merchant's key. The acquirer keeps its last 16,384 reports, each for 30 days.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: The reports, the newest first.
          content:
            application/json:
              schema:
                type: object
                required: [double_spends]
                additionalProperties: false
                properties:
                  double_spends:
                    type: array
                    items:
                      type: object
                      required: [owner, spend_id, payment_id, amount, denied_until_millis, proof]
                      additionalProperties: false
                      properties:
                        owner: {type: string, pattern: "^[0-9a-f]{64}$"}
                        spend_id: {type: string}
                        payment_id: {$ref: "#/components/schemas/PaymentId"}
                        amount: {type: integer}
                        denied_until_millis: {type: integer}
                        proof: {type: string, description: "A `DoubleSpendProof` in hexadecimal, for `signonce gate verify-proof`."}
        default: {$ref: "#/components/responses/Error"}
  /v1/committees:
    get:
      operationId: listCommittees
      summary: Read each committee's strength, bonds and claims
      description: Needs the merchant's key.
      responses:
        "200":
          description: All committees.
          content:
            application/json:
              schema:
                type: object
                required: [committees]
                additionalProperties: false
                properties:
                  committees: {type: array, items: {$ref: "#/components/schemas/Committee"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/evidence:
    get:
      operationId: streamEvidence
      summary: Follow the evidence against operators that signed a coin twice
      description: Starts with retained evidence. Events may repeat after a reconnection.
      parameters:
        - {name: Last-Event-ID, in: header, schema: {type: string}}
      responses:
        "200":
          description: Server-sent events of the type `evidence`, whose data is an `Evidence` object.
          content:
            text/event-stream:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/webhooks:
    post:
      operationId: createWebhook
      tags: [webhooks]
      summary: Post the events of the merchant to a URL
      description: Needs the merchant's key. An equal request returns the same webhook, but its secret only for 10 minutes, and until a list has shown the webhook. webhooks.md describes the messages.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/NewWebhook"}
      responses:
        "200":
          description: The webhook, with its `secret`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Webhook"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listWebhooks
      tags: [webhooks]
      summary: List the webhooks with their progress
      description: Needs the merchant's key.
      responses:
        "200":
          description: All webhooks, without their secrets.
          content:
            application/json:
              schema:
                type: object
                required: [webhooks]
                additionalProperties: false
                properties:
                  webhooks: {type: array, items: {$ref: "#/components/schemas/Webhook"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/webhooks/{id}:
    delete:
      operationId: deleteWebhook
      tags: [webhooks]
      summary: Stop a webhook
      description: Needs the merchant's key. Its ID cannot be used again.
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/WebhookId"}}
      responses:
        "200":
          description: The webhook is deleted, by this request or an earlier one.
          content:
            application/json:
              schema:
                type: object
                required: [webhook_id]
                additionalProperties: false
                properties:
                  webhook_id: {$ref: "#/components/schemas/WebhookId"}
        default: {$ref: "#/components/responses/Error"}
  /v1/acquirer:
    get:
      operationId: getAcquirer
      tags: [acquirer]
      summary: Read what a merchant's consent must name, and the scopes of this key
      description: Any key of the acquirer may call it.
      security: [{acquirerKey: []}]
      responses:
        "200":
          description: The acquirer and the key.
          content:
            application/json:
              schema:
                type: object
                required: [network_id, reversal_key, partition_count, name, scopes]
                additionalProperties: false
                properties:
                  network_id: {$ref: "#/components/schemas/Hex"}
                  reversal_key: {$ref: "#/components/schemas/Hex"}
                  partition_count: {type: integer}
                  name: {type: string}
                  scopes: {type: array, items: {type: string, enum: [read, write, events, webhooks, admin]}}
        default: {$ref: "#/components/responses/Error"}
  /v1/acquirer/merchants:
    post:
      operationId: changeMerchants
      tags: [acquirer]
      summary: Create, change or revoke up to 1,000 merchants, and obtain their API keys
      description: Needs the scope `write`. All items take effect or none, once for each `request_id`; only revocations can take effect earlier, with status 503. An absent field stays as it is, and null removes it.
      security: [{acquirerKey: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [request_id, merchants]
              additionalProperties: false
              properties:
                request_id: {$ref: "#/components/schemas/Text"}
                merchants: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/MerchantChange"}}
      responses:
        "200":
          description: The current state of each item, in the order of the request.
          content:
            application/json:
              schema:
                type: object
                required: [merchants]
                additionalProperties: false
                properties:
                  merchants: {type: array, items: {$ref: "#/components/schemas/Merchant"}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listMerchants
      tags: [acquirer]
      summary: List the merchants that this API has created or changed
      description: Needs the scope `read` or `write`. The list has no API keys, and ends when `next_cursor` is absent.
      security: [{acquirerKey: []}]
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: cursor, in: query, description: The `next_cursor` of the previous page., schema: {type: string}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [merchants]
                additionalProperties: false
                properties:
                  merchants: {type: array, items: {$ref: "#/components/schemas/Merchant"}}
                  next_cursor: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/acquirer/terminals:
    post:
      operationId: changeTerminals
      tags: [acquirer]
      summary: Create, change or revoke up to 1,000 terminals, and obtain their API keys
      description: Needs the scope `write`. All items take effect or none, once for each `request_id`. An absent field stays as it is, and null removes it.
      security: [{acquirerKey: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [request_id, terminals]
              additionalProperties: false
              properties:
                request_id: {$ref: "#/components/schemas/Text"}
                terminals: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/TerminalChange"}}
      responses:
        "200":
          description: The current state of each item, in the order of the request.
          content:
            application/json:
              schema:
                type: object
                required: [terminals]
                additionalProperties: false
                properties:
                  terminals: {type: array, items: {$ref: "#/components/schemas/Terminal"}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listTerminals
      tags: [acquirer]
      summary: List the terminals that this API has created or changed
      description: Needs the scope `read` or `write`. The list has no API keys, and ends when `next_cursor` is absent.
      security: [{acquirerKey: []}]
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: cursor, in: query, description: The `next_cursor` of the previous page., schema: {type: string}}
        - {name: merchant, in: query, schema: {$ref: "#/components/schemas/Key"}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [terminals]
                additionalProperties: false
                properties:
                  terminals: {type: array, items: {$ref: "#/components/schemas/Terminal"}}
                  next_cursor: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/acquirer/key-revocations:
    post:
      operationId: revokeAcquirerKey
      tags: [acquirer]
      summary: Revoke the acquirer's own keys with one name, for ever
      description: Needs the scope `admin`.
      security: [{acquirerKey: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AcquirerKeyName"}
      responses:
        "200":
          description: The name is revoked.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AcquirerKeyName"}
        default: {$ref: "#/components/responses/Error"}
  /v1/acquirer/events:
    get:
      operationId: listAcquirerEvents
      tags: [acquirer]
      summary: Read the events of all merchants, oldest first
      description: Needs the scope `events`. Repeat the request with `next_cursor`, at once while `has_more` is true. A cursor never expires.
      security: [{acquirerKey: []}]
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
        - {name: type, in: query, schema: {$ref: "#/components/schemas/EventType"}}
        - {name: cursor, in: query, description: The `next_cursor` of the previous page., schema: {type: string}}
        - {name: from, in: query, description: "The first day, or an RFC 3339 time.", schema: {type: string}}
        - {name: to, in: query, description: "The last day, or the first RFC 3339 time to exclude.", schema: {type: string}}
        - {name: time_zone, in: query, description: "Of the days, such as Europe/Berlin.", schema: {type: string, default: UTC}}
        - {name: partition, in: query, description: Only the events of this ledger partition., schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: One page, which may be short or empty.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/EventPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/acquirer/webhooks:
    post:
      operationId: createAcquirerWebhook
      tags: [webhooks]
      summary: Post the events of all merchants to a URL
      description: Needs the scope `webhooks`. An equal request returns the same webhook, but its secret only for 10 minutes, and until a list has shown the webhook. webhooks.md describes the messages.
      security: [{acquirerKey: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/NewWebhook"}
      responses:
        "200":
          description: The webhook, with its `secret`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Webhook"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listAcquirerWebhooks
      tags: [webhooks]
      summary: List the webhooks with their progress
      description: Needs the scope `webhooks`.
      security: [{acquirerKey: []}]
      responses:
        "200":
          description: All webhooks, without their secrets.
          content:
            application/json:
              schema:
                type: object
                required: [webhooks]
                additionalProperties: false
                properties:
                  webhooks: {type: array, items: {$ref: "#/components/schemas/Webhook"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/acquirer/webhooks/{id}:
    delete:
      operationId: deleteAcquirerWebhook
      tags: [webhooks]
      summary: Stop a webhook
      description: Needs the scope `webhooks`. Its ID cannot be used again.
      security: [{acquirerKey: []}]
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/WebhookId"}}
      responses:
        "200":
          description: The webhook is deleted, by this request or an earlier one.
          content:
            application/json:
              schema:
                type: object
                required: [webhook_id]
                additionalProperties: false
                properties:
                  webhook_id: {$ref: "#/components/schemas/WebhookId"}
        default: {$ref: "#/components/responses/Error"}
webhooks:
  paymentEvents:
    post:
      summary: The next events of a webhook, signed as the Standard Webhooks specification says
      security: []
      parameters:
        - {name: webhook-id, in: header, required: true, description: The same in each attempt., schema: {type: string}}
        - {name: webhook-timestamp, in: header, required: true, description: The attempt's Unix time in seconds., schema: {type: integer}}
        - {name: webhook-signature, in: header, required: true, description: "`v1,` and the HMAC-SHA256 in base64.", schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/WebhookMessage"}
      responses:
        2XX: {description: "The receiver has stored the events. After any other answer, the message is sent again."}
components:
  securitySchemes:
    acquirerKey: {type: http, scheme: bearer, description: A key from `signonce acquirer api-key`.}
    apiKey: {type: http, scheme: bearer, description: A key from `signonce merchant api-key`.}
  parameters:
    Id: {name: id, in: path, required: true, description: "The payment's `payment_id`, `spend_id` or `id`.", schema: {type: string}}
    HoldId: {name: id, in: path, required: true, description: "The `id` with which the hold was accepted, which starts with `pay_`.", schema: {type: string}}
    AdmitPercent:
      name: Signonce-Admit-Percent
      in: header
      description: The share of its taps that the terminal takes now.
      schema: {type: integer, minimum: 1, maximum: 100}
  headers:
    RequestId:
      description: Every response has it. The gateway's log names a slow or failed payment by this ID, so quote it to the acquirer.
      schema: {type: string, pattern: "^[0-9a-f]{16}$"}
    ServerTiming:
      description: >-
        The milliseconds that an admitted payment spent in each stage at the gateway, such as
        `arrival;dur=0.2, batch_wait;dur=3.1, validation;dur=0.9, quorum;dur=24.0, payment_id;dur=0.0, outbox;dur=11.5`.
        For a batch, they are those of the payment that ended last. It is absent if another gateway served the payment.
      schema: {type: string}
    AdmitPercent:
      description: Answers a submission in an overload, with the share of its taps that the terminal should take for 2 s.
      schema: {type: integer, minimum: 1, maximum: 99}
  responses:
    Error:
      description: An error, with a status of 400 or above. After a 503, the connection's next request waits for 100 ms.
      headers:
        Request-Id: {$ref: "#/components/headers/RequestId"}
        Server-Timing: {$ref: "#/components/headers/ServerTiming"}
        Signonce-Admit-Percent: {$ref: "#/components/headers/AdmitPercent"}
        Retry-After:
          description: The seconds to wait before a retry. It accompanies `Signonce-Admit-Percent` at a status of 500 or above.
          schema: {type: integer}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
  schemas:
    BankReference: {type: string, maxLength: 140, pattern: "^[!-~]([ -~]*[!-~])?$", description: It is compared exactly.}
    Redemption:
      type: object
      required: [id, reference, amount, height, ledger_time]
      additionalProperties: false
      properties:
        id: {$ref: "#/components/schemas/Hex", description: The `reference` of its row in the settlement report.}
        reference: {$ref: "#/components/schemas/BankReference"}
        amount: {$ref: "#/components/schemas/Sum"}
        height: {type: integer, format: int64}
        ledger_time: {type: string, format: date-time}
        repeated: {type: boolean, description: Whether a body with another nonce had redeemed it. A lookup omits it.}
    CaptureId: {type: string, pattern: "^[!-~]{1,64}$", description: "The caller's ID for this capture. It need not differ between holds."}
    CaptureAmount: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991, description: What the merchant receives. 0 cancels the hold.}
    Increments: {type: array, maxItems: 15, items: {type: string}, description: "The `id` of each increment. They pay in this order, after the hold."}
    Capture:
      type: object
      required: [spend_id, payment_id, status, captured_amount]
      additionalProperties: false
      properties:
        spend_id: {$ref: "#/components/schemas/Hex"}
        payment_id: {$ref: "#/components/schemas/PaymentId"}
        status: {type: string, enum: [captured, canceled, expired]}
        captured_amount: {$ref: "#/components/schemas/CaptureAmount"}
        capture_id: {$ref: "#/components/schemas/CaptureId"}
    Hold:
      type: object
      description: Present if the payment is a hold or an increment. Its `amount` is what was held, and its `paid_amount` what was captured.
      required: [owner, duration_seconds]
      additionalProperties: false
      properties:
        owner: {$ref: "#/components/schemas/Hex", description: The key of the shopper's wallet.}
        duration_seconds: {type: integer, minimum: 1, maximum: 16777215}
        expiry_time: {type: string, format: date-time, description: "In a lookup: the ledger time at which an open hold expires, or an expired one did."}
        returned_amount: {type: integer, format: int64, minimum: 0, description: "In a lookup: what the closed hold has returned, without refunds."}
    Reversal:
      type: object
      required: [payment, payment_id]
      additionalProperties: false
      properties:
        payment: {$ref: "#/components/schemas/Hex", description: The bytes from the wallet.}
        payment_id: {$ref: "#/components/schemas/PaymentId"}
    BatchResults:
      type: object
      required: [results]
      additionalProperties: false
      properties:
        results:
          type: array
          items:
            oneOf:
              - type: object
                required: [payment]
                additionalProperties: false
                properties:
                  payment: {$ref: "#/components/schemas/Payment"}
              - $ref: "#/components/schemas/Error"
    Hex: {type: string, pattern: "^[0-9a-f]+$"}
    Amount: {type: integer, format: int64, minimum: 1, maximum: 9007199254740991}
    Sum: {type: [integer, string], pattern: "^[0-9]{16,}$", description: A decimal string from 2^53 on.}
    Text: {type: string, minLength: 1, maxLength: 255}
    OrderReference:
      type: object
      required: [payment_id, order_reference]
      additionalProperties: false
      properties:
        payment_id: {$ref: "#/components/schemas/PaymentId"}
        order_reference: {$ref: "#/components/schemas/Text"}
    EventType: {type: string, enum: [received, claimed, returned, reversed, refunded, held, captured, canceled, expired]}
    Event:
      type: object
      required: [event_id, type, height, ledger_time, merchant, amount, spend_id, payment_id]
      additionalProperties: false
      properties:
        event_id: {type: string}
        type: {$ref: "#/components/schemas/EventType"}
        height: {type: integer, format: int64}
        ledger_time: {type: string, format: date-time}
        amount: {type: integer, format: int64, description: "What a refund or reversal pays back or a capture pays, and otherwise the payment's amount."}
        spend_id: {$ref: "#/components/schemas/Hex"}
        payment_id: {$ref: "#/components/schemas/PaymentId"}
        order_reference: {$ref: "#/components/schemas/Text"}
        merchant: {$ref: "#/components/schemas/Hex"}
        tip_amount: {$ref: "#/components/schemas/TipAmount"}
        refund_id: {$ref: "#/components/schemas/Text"}
    DeferredTap:
      type: object
      required: [status, payment_id, amount]
      additionalProperties: false
      properties:
        status:
          enum: [collected, pending, lost]
          description: "`collected` is an acceptance, and `lost` is final. Repeat a `pending` tap with backoff."
        payment_id: {$ref: "#/components/schemas/PaymentId"}
        amount: {type: integer}
        code: {type: string, description: "The refusal code that says why it is not collected, if there is one."}
        proof:
          type: string
          description: A `DoubleSpendProof` in hexadecimal. A tap that is lost to a `conflict` without one was released, renewed or swept by its owner.
    Committee:
      type: object
      required: [id, state, threshold, size, collusion_threshold, tolerated_failures, min_bond_cover, members]
      additionalProperties: false
      properties:
        id: {type: integer}
        state: {type: string, enum: [open, closed], description: A closed committee gets no new locks. Its existing locks still pay while enough members are neither convicted nor revoked.}
        threshold: {type: integer}
        size: {type: integer}
        collusion_threshold: {type: integer, description: The operators that a double spend needs.}
        tolerated_failures: {type: integer, description: How many of the operators that are neither convicted nor revoked may be down.}
        min_bond_cover: {$ref: "#/components/schemas/Sum", description: The least that the bonds of such colluders hold beyond their pending claims.}
        members:
          type: array
          items:
            type: object
            required: [key, convicted, revoked, bond, pending_claim_amount, paid_claim_amount]
            additionalProperties: false
            properties:
              name: {type: string}
              key: {$ref: "#/components/schemas/Hex"}
              convicted: {type: boolean}
              revoked: {type: boolean, description: Whether the operator has revoked this voting key. Its votes then count for no payment.}
              bond: {$ref: "#/components/schemas/Sum"}
              pending_claim_amount: {$ref: "#/components/schemas/Sum"}
              paid_claim_amount: {$ref: "#/components/schemas/Sum"}
    PaymentId:
      type: string
      pattern: "^[0-9]+-[0-9a-f]{32}$"
      description: The terminal's ID and a random nonce, which the terminal issues for one tap. Never copy it from the wallet's bytes.
    RefundedAmount:
      type: integer
      format: int64
      minimum: 0
      description: The sum of the payment's refunds and reversal that the shopper has or is certain to get.
    OwedAmount:
      type: integer
      format: int64
      minimum: 0
      description: The sum that the merchant must pay back as well, and is not known to have funded.
    Submission:
      type: object
      required: [payment, payment_id, amount]
      additionalProperties: false
      properties:
        payment: {$ref: "#/components/schemas/Hex", description: The bytes from the wallet.}
        payment_id: {$ref: "#/components/schemas/PaymentId"}
        amount: {$ref: "#/components/schemas/Amount", description: The price.}
        order_reference: {$ref: "#/components/schemas/Text", description: Not in a batch. The answer repeats it if the ledger has stored it.}
        tip_amount: {$ref: "#/components/schemas/TipAmount", description: Not in a batch. The answer repeats it if the ledger has stored it.}
        timeout_millis: {type: integer, minimum: 1, maximum: 10000, default: 5000}
        extra_votes:
          type: integer
          minimum: 0
          maximum: 64
          default: 0
          description: Votes beyond the threshold. A committee with too few members that are neither convicted nor revoked gives `pending` with the reason `insufficient_votes`.
    Payment:
      type: object
      description: The answer to a submission has no `paid_amount`, `refunded_amount` or `owed_amount`. All others have the three.
      required: [id, spend_id, payment_id, amount, status]
      additionalProperties: false
      properties:
        id: {type: string, pattern: "^pay_[A-Za-z0-9_-]+$", maxLength: 1024}
        spend_id: {$ref: "#/components/schemas/Hex"}
        payment_id: {$ref: "#/components/schemas/PaymentId"}
        amount: {$ref: "#/components/schemas/Amount"}
        status: {type: string, enum: [accepted, received, confirmed, claimed, voided, refund_due, held, captured, canceled, expired]}
        hold: {$ref: "#/components/schemas/Hold"}
        order_reference: {$ref: "#/components/schemas/Text"}
        tip_amount: {$ref: "#/components/schemas/TipAmount"}
        height: {type: integer, format: int64, description: "In a lookup: the batch of the certificate, or else of the reversal. In a list: the batch that paid the merchant, which for a hold is that of its capture."}
        ledger_time: {type: string, format: date-time}
        events: {type: array, description: In a lookup by `payment_id` or `spend_id`., items: {$ref: "#/components/schemas/Event"}}
        paid_amount: {type: integer, format: int64, minimum: 0, description: "What locks and bonds have paid to the merchant, before refunds."}
        refunded_amount: {$ref: "#/components/schemas/RefundedAmount"}
        owed_amount: {$ref: "#/components/schemas/OwedAmount"}
    Key: {type: string, pattern: "^[0-9a-fA-F]{64}$"}
    TerminalId: {type: [integer, string], minimum: 0, pattern: "^[0-9]{1,19}$", description: Below 2^63. A response has a decimal string from 2^53 on.}
    TipAmount: {type: integer, format: int64, minimum: 0, description: "The part of the payment's amount that is a tip. In a `captured` event, it is at most the captured amount."}
    HolderStatus: {type: string, enum: [active, revoked]}
    WebhookId: {type: string, pattern: "^[A-Za-z0-9_-]{1,64}$"}
    Tip:
      type: object
      required: [payment_id, amount, tip_amount]
      additionalProperties: false
      properties:
        payment_id: {$ref: "#/components/schemas/PaymentId"}
        amount: {$ref: "#/components/schemas/Amount", description: "The payment's amount, with the tip."}
        tip_amount: {$ref: "#/components/schemas/TipAmount"}
    EventPage:
      type: object
      required: [events, next_cursor, has_more, confirmed_height]
      additionalProperties: false
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next_cursor: {type: string}
        has_more: {type: boolean}
        confirmed_height: {type: integer, format: int64}
    AcquirerKeyName:
      type: object
      required: [name]
      additionalProperties: false
      properties:
        name: {type: string, pattern: "^[a-z0-9][a-z0-9-]{0,63}$"}
    MerchantChange:
      type: object
      required: [merchant]
      additionalProperties: false
      properties:
        merchant: {$ref: "#/components/schemas/Key"}
        signature: {$ref: "#/components/schemas/Hex", description: "The merchant's consent, unless the account is already bound to this acquirer."}
        reference: {type: [string, "null"], minLength: 1, maxLength: 255, description: The acquirer's own ID. One that another merchant has gets `reference_reused`.}
        max_amount: {type: [integer, "null"], format: int64, minimum: 0, maximum: 9007199254740991, description: The largest payment.}
        name: {type: [string, "null"], minLength: 1, maxLength: 255}
        status: {$ref: "#/components/schemas/HolderStatus"}
        replace_key: {type: boolean, default: false, description: Revoke the current API key.}
    TerminalChange:
      type: object
      required: [merchant, terminal_id]
      additionalProperties: false
      properties:
        merchant: {$ref: "#/components/schemas/Key"}
        terminal_id: {$ref: "#/components/schemas/TerminalId"}
        name: {type: [string, "null"], minLength: 1, maxLength: 255}
        status: {$ref: "#/components/schemas/HolderStatus"}
        replace_key: {type: boolean, default: false, description: Revoke the current API key.}
    Merchant:
      type: object
      required: [merchant, status, key_version]
      additionalProperties: false
      properties:
        merchant: {$ref: "#/components/schemas/Hex"}
        reference: {$ref: "#/components/schemas/Text"}
        max_amount: {type: integer, format: int64}
        name: {$ref: "#/components/schemas/Text"}
        status: {$ref: "#/components/schemas/HolderStatus"}
        key_version: {type: integer, description: How many of its API keys were revoked.}
        api_key: {type: string, description: "Only in the answer to a change, and only if it is valid."}
    Terminal:
      type: object
      required: [merchant, terminal_id, status, key_version]
      additionalProperties: false
      properties:
        merchant: {$ref: "#/components/schemas/Hex"}
        terminal_id: {$ref: "#/components/schemas/TerminalId"}
        name: {$ref: "#/components/schemas/Text"}
        status: {$ref: "#/components/schemas/HolderStatus"}
        key_version: {type: integer, description: How many of its API keys were revoked.}
        api_key: {type: string, description: "Only in the answer to a change, and only if it is valid."}
    NewWebhook:
      type: object
      required: [webhook_id, url]
      additionalProperties: false
      properties:
        webhook_id: {$ref: "#/components/schemas/WebhookId"}
        url: {type: string, maxLength: 2048}
        max_batch_size: {type: integer, minimum: 1, maximum: 10000, default: 50, description: At most 250 for a merchant.}
        cursor: {type: string, description: "Where to start. Default: the ledger's current batch."}
    Webhook:
      type: object
      required: [webhook_id, url, max_batch_size, cursor, failure_count]
      additionalProperties: false
      properties:
        webhook_id: {$ref: "#/components/schemas/WebhookId"}
        url: {type: string}
        max_batch_size: {type: integer}
        cursor: {type: string, description: The receiver has acknowledged every event before it.}
        failure_count: {type: integer, description: The failed attempts since the last acknowledgment.}
        last_error: {type: string}
        secret: {type: string, pattern: "^whsec_"}
    WebhookMessage:
      type: object
      required: [type, timestamp, data]
      additionalProperties: false
      properties:
        type: {const: payment.events}
        timestamp: {type: string, format: date-time, description: The `ledger_time` of the last event.}
        data:
          type: object
          required: [webhook_id, events]
          additionalProperties: false
          properties:
            webhook_id: {$ref: "#/components/schemas/WebhookId"}
            events: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Event"}}
    Evidence:
      type: object
      required: [operator, owner, first_spend_id, second_spend_id, evidence]
      additionalProperties: false
      properties:
        operator: {$ref: "#/components/schemas/Hex"}
        owner: {$ref: "#/components/schemas/Hex"}
        first_spend_id: {$ref: "#/components/schemas/Hex"}
        second_spend_id: {$ref: "#/components/schemas/Hex", description: The conflicting spend or the statement that denies the first.}
        evidence: {$ref: "#/components/schemas/Hex", description: The input of `signonce evidence verify`.}
    Error:
      type: object
      required: [error]
      additionalProperties: false
      properties:
        error:
          type: object
          required: [code, message, param, retryable]
          additionalProperties: false
          properties:
            code:
              type: string
              enum: [malformed_request, invalid_parameter, unauthenticated, merchant_key_required, payment_not_found,
                     route_not_found, body_too_large, batch_too_large, batch_not_confirmed, timed_out, pending, internal_error,
                     invalid_signature, invalid_lock_proof, lock_mismatch, range_out_of_bounds, unknown_committee,
                     insufficient_votes, conflict, lock_expired, unknown_lock, wrong_payee, wrong_amount,
                     wrong_payment_id, reversed, wrong_shard, proof_required, no_time_bound, quorum_unavailable,
                     overloaded, unavailable, not_settled, refund_limit_exceeded, reversal_key_unregistered,
                     hold_captured, hold_canceled, hold_expired, not_held, capture_id_reused, capture_limit_exceeded, wrong_wallet,
                     refund_id_reused, insufficient_funds, reversal_not_final, payment_id_required,
                     amount_limit_exceeded, acquirer_key_required, scope_required, unknown_merchant, request_id_reused,
                     webhook_id_reused, webhook_not_found, limit_reached, tip_exists, reference_reused, reference_not_found, account_restricted,
                     method_not_allowed, payment_id_ambiguous, order_reference_exists, payout_id_reused]
            message: {type: string}
            param: {type: [string, "null"], description: The offending field or header.}
            retryable: {type: boolean}
            reason:
              type: string
              enum: [conflict, lock_expired, amount_limit_exceeded, insufficient_votes, reversed, wrong_payment_id, reversal_key_unregistered, unauthenticated]
              description: Only with `pending`. The refusal that ended this attempt, although nothing proves that the payment never settles.

package example.metro;

import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.signonce.client.Invoice;
import org.signonce.client.Terminal;
import org.signonce.client.terminal.Tap;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Challenge;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.SpendText;
import org.signonce.protocol.crypto.NetworkId;

/** One gate of a station. It has only its own terminal's API key. A {@code phone} stands for the NFC exchange with a rider's wallet. */
record Gate(String station, NetworkId networkId, Terminal terminal, TripStore trips, Clock clock) {
    private static final Duration MAX_TRIP_DURATION = Duration.ofHours(3);

    /** Leaves a day to capture a fare after an outage. */
    private static final Duration HOLD_DURATION = MAX_TRIP_DURATION.plusDays(1);

    /** A gate waits 300 ms. The first tap of a new JVM needs longer. */
    private static final Duration TAP_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration CAPTURE_TIMEOUT = Duration.ofSeconds(10);

    /** Holds the maximum fare, and returns whether the gate opens. */
    boolean admitRider(Function<Invoice, Payment> phone) {
        if (!terminal.hasCapacity()) {
            return false;
        }
        Tap tap = terminal.beginHold(Fares.MAX_FARE, HOLD_DURATION);
        Payment payment = phone.apply(tap.getInvoice());
        if (!terminal.submit(tap, payment, TAP_TIMEOUT).isAccepted()) {
            return false;
        }
        // After a crash here the gate stays closed, and the hold expires without a charge.
        var trip = new TripStore.Trip(SpendText.formatSpend(payment.spend()), station, clock.millis());
        trips.startTrip(payment.spend().owner().toString(), trip);
        return true;
    }

    /** Returns the fare if the gate opens, and otherwise null. It needs no gateway. */
    TripStore.Fare releaseRider(Function<Challenge, Challenge.Response> phone) {
        Challenge challenge = terminal.createChallenge();
        Challenge.Response response = phone.apply(challenge);
        return challenge.verify(networkId, response) ? trips.finishTrip(response.owner().toString(), station) : null;
    }

    /** Call this in a loop, off the riders' path. Several gates may send the same fare, which is charged once. */
    void captureFares() {
        trips.finishOverdueTrips(trip -> clock.millis() - trip.entryMillis() > MAX_TRIP_DURATION.toMillis());
        List<TripStore.Fare> fares = trips.listPendingFares();
        List<Capture> captures = fares.stream()
                .map(fare -> Capture.of(SpendText.parseSpend(networkId, fare.holdId()), "exit", fare.amount()))
                .toList();
        List<SettlementOutcome> outcomes = terminal.captureAll(captures, CAPTURE_TIMEOUT);
        List<TripStore.Fare> finished = new ArrayList<>();
        for (int index = 0; index < fares.size(); index++) {
            SettlementOutcome outcome = outcomes.get(index);
            // A revoked API key says nothing about the hold, so the fare waits for the key's replacement.
            if (!outcome.isRetryable() && outcome.refusal() != RefusalCode.UNAUTHENTICATED) {
                finished.add(fares.get(index));
                if (outcome.refusal() != null) {
                    System.err.println(fares.get(index) + " is not charged: " + outcome.refusal().getDescription());
                }
            }
        }
        trips.removePendingFares(finished);
    }
}

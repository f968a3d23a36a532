package org.signonce.gateway.replication;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Carries the cancellation of a promise and its release between a member and its holder while the member cannot call the holder. Requests
 * and responses both have the sender's note and the third member's, so calls in any direction suffice, also through the third member.
 */
final class PromiseRelay {
    static final long NO_BINDING = 0;

    private static final Codec<List<Note>> NOTES_CODEC =
            Codec.of(Note::readFrom).toListCodec("note count", GroupMembership.MAX_MEMBERS);

    /** The first note is the sender's own. */
    static final Method<List<Note>, List<Note>> EXCHANGE =
            new Method<>(701, "gateway.exchange_promise_notes", Access.SAME_ORGANIZATION, NOTES_CODEC, NOTES_CODEC);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** An older note is not passed on, and does not take precedence over a relayed one. */
    private static final long MAX_NOTE_AGE_MILLIS = 500;

    /** The binding {@code number} between the note's author and the member {@code peer}. */
    record Binding(int peer, long number) implements Encodable {
        static Binding readFrom(ByteReader reader) {
            return new Binding(HomeMethods.readMember(reader), reader.readLong());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(peer).writeLong(number);
        }
    }

    /**
     * @param cancellations the author's binding, if it asks the holder to forget that promise
     * @param releases for each peer, the last binding whose promise the author has forgotten for a note
     */
    record Note(int member, List<Binding> cancellations, List<Binding> releases) implements Encodable {
        static Note readFrom(ByteReader reader) {
            return new Note(
                    HomeMethods.readMember(reader),
                    reader.readList("cancellation count", 1, Binding::readFrom),
                    reader.readList("release count", GroupMembership.MAX_MEMBERS - 1, Binding::readFrom));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(member).writeList(cancellations).writeList(releases);
        }
    }

    private record DirectNote(Note note, long arrivalMillis) {}

    private final Environment environment;
    private final GroupMembership membership;
    private final Supplier<Note> noteSource;
    private final Consumer<Note> noteListener;
    private final Map<Integer, DirectNote> directNotesByMember = new HashMap<>();
    private final Set<Integer> calledMembers = new HashSet<>();

    PromiseRelay(
            Environment environment,
            GroupMembership membership,
            Supplier<Note> noteSource,
            Consumer<Note> noteListener) {
        this.environment = environment;
        this.membership = membership;
        this.noteSource = noteSource;
        this.noteListener = noteListener;
    }

    void start() {
        environment.getNetwork().register(EXCHANGE, (_, notes, responder) -> {
            receiveNotes(notes);
            responder.respond(notes.isEmpty() ? List.of() : listNotes(notes.getFirst().member));
        });
    }

    /** Calls each peer to which no call is in flight. */
    void exchangeNotes() {
        for (int member : membership.listPeerIndexes()) {
            if (calledMembers.add(member)) {
                environment
                        .getNetwork()
                        .call(membership.members().get(member), EXCHANGE, listNotes(member), CALL_TIMEOUT, result -> {
                            calledMembers.remove(member);
                            if (result instanceof CallResult.Success<List<Note>>(List<Note> notes)) {
                                receiveNotes(notes);
                            }
                        });
            }
        }
    }

    private List<Note> listNotes(int recipient) {
        List<Note> notes = new ArrayList<>(List.of(noteSource.get()));
        for (int member : membership.listPeerIndexes()) {
            Note note = findDirectNote(member);
            if (member != recipient && note != null) {
                notes.add(note);
            }
        }
        return notes;
    }

    private void receiveNotes(List<Note> notes) {
        for (int index = 0; index < notes.size(); index++) {
            Note note = notes.get(index);
            if (index == 0) {
                directNotesByMember.put(note.member, new DirectNote(note, environment.getMonotonicMillis()));
            }
            if (index == 0 || findDirectNote(note.member) == null) {
                noteListener.accept(note);
            }
        }
    }

    private @Nullable Note findDirectNote(int member) {
        DirectNote direct = directNotesByMember.get(member);
        return direct == null || environment.getMonotonicMillis() - direct.arrivalMillis > MAX_NOTE_AGE_MILLIS
                ? null
                : direct.note;
    }
}

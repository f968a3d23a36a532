package org.signonce.ledger.state.acquirer;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.ReversalKeyPage;
import org.signonce.protocol.api.ledger.ReversalKeyQuery;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.PublicKey;

/**
 * A sequence of reversal keys, and the accounts that are bound to it.
 *
 * <p>A revocation starts an <em>extension</em>, which ends one reversal window after the rotation. A reserve of these
 * accounts that would expire during it lasts until its end.
 */
public final class Acquirer {
    private static final long UNTIL_ROTATION = Long.MAX_VALUE;

    /** The last is the current key. */
    private final List<PublicKey> reversalKeys;

    private final TreeSet<PublicKey> accounts = new TreeSet<>();
    private long accountChecksum;
    private @Nullable PublicKey identityKey;
    private long extensionStartHeight;
    private long extensionEndHeight;

    /** The index of the key that was current when the extension started. */
    private int extensionKeyIndex;

    Acquirer(List<PublicKey> reversalKeys) {
        this.reversalKeys = new ArrayList<>(reversalKeys);
    }

    /** The accounts are restored by their bindings. */
    static Acquirer restore(ByteReader reader) {
        Acquirer acquirer = new Acquirer(SnapshotParts.readAll(reader, PublicKey::readFrom));
        acquirer.identityKey = reader.readOptional(PublicKey::readFrom);
        acquirer.extensionStartHeight = reader.readVarint();
        acquirer.extensionEndHeight = reader.readVarint();
        return acquirer;
    }

    void save(ByteWriter writer) {
        writer.writeList(reversalKeys).writeOptional(identityKey);
        writer.writeVarint(extensionStartHeight).writeVarint(extensionEndHeight);
    }

    public @Nullable PublicKey getIdentityKey() {
        return identityKey;
    }

    void setIdentityKey(PublicKey key) {
        identityKey = key;
    }

    public List<PublicKey> getReversalKeys() {
        return reversalKeys;
    }

    public PublicKey getCurrentKey() {
        return reversalKeys.getLast();
    }

    /** Returns whether a rotation has replaced {@code key} during the extension that includes batch {@code height}. */
    boolean hasRecentlyReplaced(PublicKey key, long height) {
        return height <= extensionEndHeight
                && reversalKeys.indexOf(key) >= extensionKeyIndex
                && !key.equals(getCurrentKey());
    }

    PublicKey getExtensionKey() {
        return reversalKeys.get(extensionKeyIndex);
    }

    void setExtensionKey(PublicKey key) {
        extensionKeyIndex = reversalKeys.indexOf(key);
    }

    public boolean awaitsRotation() {
        return extensionEndHeight == UNTIL_ROTATION;
    }

    /** Returns whether one extension includes the batches from {@code firstHeight} to {@code lastHeight}. */
    boolean extendsReserves(long firstHeight, long lastHeight) {
        return extensionStartHeight <= firstHeight && lastHeight <= extensionEndHeight;
    }

    /** Returns the last batch of the extension, or 0 while it lasts until a rotation. */
    long getExtensionEndHeight() {
        return extensionEndHeight == UNTIL_ROTATION ? 0 : extensionEndHeight;
    }

    void startExtension(long height) {
        if (height > extensionEndHeight) {
            extensionStartHeight = height;
            extensionKeyIndex = reversalKeys.size() - 1;
        }
        extensionEndHeight = UNTIL_ROTATION;
    }

    void rotateKey(PublicKey newKey, long height, long endHeight) {
        startExtension(height);
        extensionEndHeight = endHeight;
        reversalKeys.add(newKey);
    }

    int getAccountCount() {
        return accounts.size();
    }

    void addAccount(PublicKey account) {
        accounts.add(account);
        accountChecksum += account.point().word0();
    }

    void removeAccount(PublicKey account) {
        accounts.remove(account);
        accountChecksum -= account.point().word0();
    }

    ReversalKeyPage listAccounts(ReversalKeyQuery query, long sealedHeight) {
        Set<PublicKey> remaining =
                query.previousAccount() == null ? accounts : accounts.tailSet(query.previousAccount(), false);
        List<PublicKey> page = new ArrayList<>();
        for (var iterator = remaining.iterator(); page.size() < query.limit() && iterator.hasNext(); ) {
            page.add(iterator.next());
        }
        return new ReversalKeyPage(page, accountChecksum, sealedHeight);
    }
}

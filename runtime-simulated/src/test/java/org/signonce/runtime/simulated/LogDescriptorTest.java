package org.signonce.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.DiskStorage;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.RecordLog;

class LogDescriptorTest {
    private int openFileCount;

    @Test
    void longLogKeepsFewFilesOpen() {
        Simulation simulation = new Simulation(1, new NetworkId(Hash.ZERO));
        Environment environment = simulation.addClientMachine("gateway").boot();
        Disk disk = countOpenFiles(Disk.class, environment.getStorage().getDisk());
        DiskStorage storage = new DiskStorage(environment, disk, environment.getStorage()::createIoQueue, 1_000);
        RecordLog log = storage.createLog("outbox");

        for (int count = 0; count < 3_000; count++) {
            simulation.awaitCompletion(onDurable -> log.append(new byte[1_000], onDurable));
        }

        assertThat(openFileCount).isLessThan(2_048);

        simulation.awaitCompletion(log::close);
        RecordLog reopened = storage.openLog("outbox");
        List<RecordLog.Entry> entries = new ArrayList<>();
        reopened.replay(0, entries::add);
        assertThat(entries).hasSize(3_000);
        assertThat(openFileCount).isLessThan(2_048);

        reopened.truncateFrom(entries.get(10).position());
        long position = reopened.append(new byte[] {7});
        simulation.awaitCompletion(reopened::awaitDurable);
        assertThat(reopened.readBlocking(position)).containsExactly(7);
        simulation.awaitCompletion(reopened::close);
        assertThat(openFileCount).isZero();
    }

    private <T> T countOpenFiles(Class<T> type, Object delegate) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Object result = method.invoke(delegate, arguments);
                    if (result instanceof DiskFile) {
                        openFileCount++;
                        return countOpenFiles(DiskFile.class, result);
                    }
                    openFileCount -= method.getName().equals("close") ? 1 : 0;
                    return result;
                }));
    }
}

package org.signonce.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.signonce.simulator.common.ByteMutator;

/** Feeds every decoder seeded mutations of valid inputs: it must refuse cleanly, or return a value that round-trips. */
@Tag("slow")
class DecoderPropertyTest {
    private static final int INPUT_COUNT = 1_000;
    private static final int MAX_POOL_SIZE = 100;

    @Test
    void shouldFindTheDecodersOfEveryModule() {
        assertThat(DecoderCatalog.findDecoders())
                .map(decoder -> decoder.name().substring(0, decoder.name().indexOf('.')))
                .contains("protocol", "runtime", "client", "guarantor", "ledger", "gateway");
    }

    @TestFactory
    Stream<DynamicTest> shouldRefuseOrRoundTripEveryInput() {
        SampleCorpus corpus = SampleCorpus.recordSimulations();
        return DecoderCatalog.findDecoders().stream()
                .map(decoder -> DynamicTest.dynamicTest(decoder.name(), () -> checkMutations(decoder, corpus)));
    }

    @Test
    void shouldSurviveRandomFramesAndFiles() {
        SplittableRandom random = new SplittableRandom(1);
        for (RuntimeTarget target : RuntimeTarget.values()) {
            byte[] sample = target.createSample();
            assertThat(target.checkInput(sample)).as(target.name()).isTrue();
            for (int index = 0; index < INPUT_COUNT; index++) {
                target.checkInput(ByteMutator.mutate(sample, random));
            }
        }
    }

    private static void checkMutations(Decoder<?> decoder, SampleCorpus corpus) {
        SplittableRandom random = new SplittableRandom(decoder.name().hashCode());
        List<byte[]> pool = new ArrayList<>(corpus.findInputs(decoder));
        pool.add(new byte[64]);
        for (int index = 0; index < INPUT_COUNT; index++) {
            byte[] input = ByteMutator.mutate(pool.get(random.nextInt(pool.size())), random);
            if (decoder.checkInput(corpus.getNetworkId(), input) && pool.size() < MAX_POOL_SIZE) {
                pool.add(input);
            }
        }
    }
}

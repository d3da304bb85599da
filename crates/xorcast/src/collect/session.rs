//! What the broker was asked to keep for this collector, and what follows from its answer to a new connection.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Session {
    /// Those that the broker has granted.
    topics: Vec<String>,
    /// Those that it may still send messages of.
    former_topics: Vec<String>,
    /// Messages may be missing by the time that the topics are granted again, whatever the broker is said to keep.
    is_lost: bool,
}

/// One connection's.
#[derive(Debug)]
pub struct Plan {
    pub unsubscribe: Vec<String>,
    /// The broker may have dropped some of what was published meanwhile.
    pub has_lost_messages: bool,
    /// What the folder should have now.
    pub noted: Session,
    /// Once the subscription is granted.
    pub session: Session,
    earlier: Session,
}

impl Session {
    /// One of which nothing was noted, so that it may have any topic.
    pub fn unknown() -> Self {
        Self { former_topics: vec!["#".into()], ..Self::default() }
    }

    /// Nothing that a broker says shows that it `keeps_all` messages of a session.
    pub fn plan(self, topics: &[String], is_present: bool, keeps_all: bool) -> Plan {
        let kept = Vec::from_iter(topics.iter().filter(|it| is_present && self.topics.contains(it)).cloned());
        let others =
            Vec::from_iter(self.topics.iter().chain(&self.former_topics).filter(|it| !kept.contains(it)).cloned());
        let former_topics = Vec::from_iter(others.iter().filter(|it| is_present && !topics.contains(it)).cloned());
        let is_lost = self.is_lost || if is_present { !keeps_all } else { self != Self::default() };
        Plan {
            unsubscribe: former_topics.clone(),
            has_lost_messages: is_lost,
            noted: Self { topics: kept, former_topics: others, is_lost },
            session: Self { topics: topics.to_vec(), former_topics, is_lost: false },
            earlier: self,
        }
    }
}

impl Plan {
    /// A message has come that the broker would not have sent again, so the next may be lost with the connection. Gives
    /// whether that is news.
    pub fn doubt_broker(&mut self) -> bool {
        self.session.is_lost = true;
        !std::mem::replace(&mut self.noted.is_lost, true)
    }

    /// A retained message of a topic that was collected before has had its turn, and may have been withdrawn since.
    pub fn wants(&self, topic: &str, is_retained: bool) -> bool {
        let has = |filters: &[String]| filters.iter().any(|filter| matches(topic, filter));
        let is_stale = is_retained && (has(&self.earlier.topics) || has(&self.earlier.former_topics));
        !is_stale && (has(&self.session.topics) || !has(&self.session.former_topics))
    }
}

fn matches(topic: &str, filter: &str) -> bool {
    let shared = filter.strip_prefix("$share/").and_then(|rest| Some(rest.split_once('/')?.1));
    let filter = shared.or(filter.strip_prefix("$queue/")).unwrap_or(filter);
    // The library matches no topic that begins with a dollar.
    rumqttc::matches(topic.trim_start_matches('$'), filter.trim_start_matches('$'))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(session: Session, topic: &str, is_present: bool) -> Plan {
        session.plan(&[topic.into()], is_present, true)
    }

    /// As when it was killed between its saves, or its queue filled while the collector was away.
    #[test]
    fn a_broker_that_has_the_session_may_lack_some_of_its_messages() {
        let has_lost = |session: &Session, is_present, keeps_all| {
            session.clone().plan(&["meters/+".into()], is_present, keeps_all).has_lost_messages
        };
        let mut first = plan(Session::default(), "meters/+", false);
        let earlier = &first.session.clone();
        assert!(has_lost(earlier, true, false) && has_lost(earlier, false, true) && !has_lost(earlier, true, true));
        assert!(first.doubt_broker() && has_lost(&first.session, true, true));
        assert!(!has_lost(&Session::default(), false, false));
    }

    #[test]
    fn a_session_of_which_nothing_was_noted_may_have_had_any_topic() {
        let kept = plan(Session::unknown(), "$share/boxes/meters/+", true);
        assert!(!kept.has_lost_messages);
        assert!(kept.wants("meters/a", false) && !kept.wants("meters/a", true) && !kept.wants("bench/a", false));
        assert!(!plan(kept.session, "meters/+", true).wants("bench/a", false));
        assert!(plan(Session::unknown(), "meters/+", false).has_lost_messages);
    }
}
